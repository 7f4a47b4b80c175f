# A release that crashed and stayed down passed the soak

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_crashed_release_passes_the_soak.py` shows it.

**How it showed.** Two of three nodes were killed on the new release. One soak later the third raised the level.

**Cause.** A crash only began the soak anew, and absent nodes counted only if the raise would lock them out.

**Fix.** The level does not rise by itself while a node that was evicted on the new release is absent (`Outlook::Crashed`). The status names
the node. One that left in good order does not count. This is derived from the roster and is no hold, so it needs no judge and ends when the
node is back or forgotten.

**Cost.** A machine that is lost for good during a soak needs `upgrade forget` or `upgrade finalize`.

**Tests.** The script, with and without `--control`. `a_node_that_crashed_on_the_new_release_stops_the_soak_until_it_is_back` in
`crates/node/tests/membership/upgrades.rs`.

A node that never joins on the new release is still listed with the old one. It cannot be told from a retired node, and counts only towards
the absent half.
