# Previous release dies of what a rejoin has left

Found by an independent tester of the fixes.

**How it showed.** A site that has rejoined under this build exits with "the catalog is damaged" when it takes over soon after a roll back, and no site takes writes.

**Cause, as the tester read it.** `clear` in crates/standby/src/mirror/clear.rs and the sweep now keep the manifests of the history that the site has left, and rely on `take_over` to pass over their IDs. They do so at any level, and the older releases take over without that.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_previous_release_dies_of_what_a_rejoin_has_left.py`.
