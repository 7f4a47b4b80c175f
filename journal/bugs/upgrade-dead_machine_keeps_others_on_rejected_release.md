# One dead machine kept the others on a rejected release

Script: `tests/bugs/upgrade/bug_dead_machine_keeps_others_on_rejected_release.py`. Found by an independent test of the fixes to rolls, during this round.

**How it showed.** `--undo-exec` failed for the dead canary, and was never run for the other upgraded node.

**Cause.** [Turning back](upgrade-turning_back_stops_the_last_node.md) now starts what is down first, and gave up if that failed for a node
on trial.

**Fix.** A node that was down and cannot be started is noted as stuck, whether or not it is on trial, and the roll goes on. It still leaves
one node running. No cost.

**Tests.** The script. It holds on 0.5.0, and showed between the two fixes.
