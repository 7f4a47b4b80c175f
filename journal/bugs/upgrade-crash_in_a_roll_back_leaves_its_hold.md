# A crash in a roll back left its hold

Script: `tests/bugs/upgrade/bug_crash_in_a_roll_back_leaves_its_hold.py`. Found by an independent test of the fixes to rolls, during this round.

**How it showed.** The last new node was killed during a roll back to 0.4.0. The roll ended well, but the hold `roll` kept the level down in
the next upgrade.

**Cause.** Since [a stopped roll back keeps its hold](upgrade-stopped_roll_back_does_not_hold_the_level.md), the hold ends only just before
the last new node restarts. If that node is down, nobody can store the end.

**Fix.** A node that joins looks at the roster as it was before its join. If a roll back is stored and every node, up or down, last ran a
release before 0.5.0, the roll back is over. The node removes its record and its holds, and those of the judge, before it serves.

**Rejected.** Ending the hold earlier brings the other bug back. Deciding after the join needs clocks to tell a node that was upgraded again
from one that never went back, and races with the first save of the next roll.

**Cost.** No format changes. The hold still stays, until `upgrade resume roll`, if the first node to return runs 0.5.0 or fails between its
join and this commit.

**Tests.** The script, with and without `--control`, and `a_roll_back_is_over_once_no_node_could_store_its_end` in `crates/roll/tests/rolls.rs`.
