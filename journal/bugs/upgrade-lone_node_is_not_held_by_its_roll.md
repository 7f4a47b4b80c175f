# An interrupted roll of a lone node held nothing

Script: `tests/bugs/upgrade/bug_lone_node_is_not_held_by_its_roll.py`. Found by an independent test of the fixes to rolls, during this round.

**How it showed.** The command got Ctrl-C while the only node was away. It came back on the new release, and the level rose unjudged.

**Cause.** A roll [no longer borrows the operator's hold](upgrade-hold_through_old_node_is_lost.md), and relied on the other old nodes until
its canary could store the named one.

**Fix.** For a lone node of 0.3.0 or 0.4.0 the roll sets the unnamed hold, says so, and leaves it. The cost is one more step: `upgrade
resume` after such a roll has passed.

**Tests.** The script. It holds on 0.5.0, and showed between the two fixes.
