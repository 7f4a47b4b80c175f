# A roll stopped every worker in one step

**Found by** an independent tester of rolls.

**How it showed.** A roll puts all the nodes that can write into one step if the others are query nodes, so writes to ready nodes fail until one is back.

**Cause.** The roll knew no roles. It put the nodes that coordinate or write last, and so into one step, and counted query nodes as left running.

**Fix.** One function, `at_once`, sizes every step, forwards and back. It bounds the share of all nodes, of those that run and of those that work, and leaves one worker if there are several. A fleet with query nodes takes more steps.

**Test.** `tests/bugs/fleet/bug_roll_stops_all_workers_at_once.py`, and `no_step_forwards_or_back_stops_every_worker_or_over_a_sixth_of_them_by_default` in `crates/roll`.
