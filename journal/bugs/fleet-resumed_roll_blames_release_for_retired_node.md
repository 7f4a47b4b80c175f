# A resumed roll blamed the release for a retired node

**Found by** an independent tester of rolls.

**How it showed.** A node that is retired while a roll waits for its operator makes `--resume` reject a sound release, turn every node back, and start the retired one again.

**Cause.** A name that the cluster had forgotten stayed on trial, counted as crashed, and was started again.

**Fix.** `Roll::keep_to` drops unknown names from a stored roll. That is not done at each step, since a standby lists no absent nodes, and a crashed one would then be overlooked there. It costs nothing.

**Test.** `tests/bugs/fleet/bug_resumed_roll_blames_release_for_retired_node.py`, and `a_resumed_roll_whose_canary_was_retired_begins_with_another` in `crates/roll`.
