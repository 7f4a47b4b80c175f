# A crashed process stayed out after seats had passed elsewhere

Script: `tests/bugs/disks/bug_crashed_process_stays_out_after_seats_passed_elsewhere.py`. Found by an independent tester of the bundled store.

**How it showed.** With one peer down, its groups had no majority, though none of their seats had moved.

**Cause.** The memo and the parting word named the version of the whole store's seating.

**Fix.** They go by the group's own members, and tickets end when those change. See [the design](../store-runs.md).

**Cost.** None. A keeper of 0.8.0 or earlier still compares the version of a word.

**Tests.** The script, `a_parting_word_outlasts_a_change_of_seating_that_leaves_its_group_alone` and `a_crashed_process_serves_beside_a_peer_that_the_third_has_surveyed_meanwhile`.
