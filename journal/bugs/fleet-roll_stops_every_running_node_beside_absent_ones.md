# A roll counted absent nodes as left running

**Found by** an independent tester of rolls.

**How it showed.** With `--skip-down`, a roll counts the nodes that are down as left running, and stops all that do run in one step.

**Cause.** A step's width and the guard on `--batch` went by the roster, absent nodes included.

**Fix.** As for [query nodes](fleet-roll_stops_all_workers_at_once.md).

**Test.** `tests/bugs/fleet/bug_roll_stops_every_running_node_beside_absent_ones.py`, and `no_step_forwards_or_back_stops_every_worker_or_over_a_sixth_of_them_by_default` in `crates/roll`.
