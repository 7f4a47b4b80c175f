# A roll that compared nothing ended the hold `answers`

Script: `tests/bugs/upgrade/bug_roll_of_last_old_node_ends_hold_answers.py`. Found by an independent test of the fixes to rolls, during this round.

**How it showed.** A script had upgraded two nodes to a release that answers wrongly. A roll without `--to` finished the upgrade, passed,
and ended the hold, so the level rose.

**Cause.** The fix of [the idle roll](upgrade-idle_roll_ends_the_judges_holds.md) noted a comparison in any window that had an old node,
even the one before the first restart. Old nodes now go first, so none was left afterwards.

**Fix.** A window counts only if some node is on trial in it. Such a roll still passes, but the hold stays. No cost.

**Tests.** The script. It holds on 0.5.0, and showed between the two fixes.
