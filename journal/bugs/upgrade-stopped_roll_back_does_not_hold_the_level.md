# The level rose under a roll back that had stopped

Script: `tests/bugs/upgrade/bug_stopped_roll_back_does_not_hold_the_level.py`. Found by an independent test of the fixes to rolls, during this round.

**How it showed.** A roll back stopped after one node. That node died, and the level rose on the release that was being taken off.

**Cause.** The hold ended as soon as one old node was a member, which was trusted to keep the level down.

**Fix.** While the level could rise, a roll back is stored with the hold until its last new node is told to restart. For that it is stored
in the phase of a roll forward, which a node of 0.5.0 holds for too, and is shown as a roll back by its versions. One that is abandoned
needs `upgrade resume roll`.

**Tests.** The script. It holds on 0.5.0, and showed between the two fixes.
