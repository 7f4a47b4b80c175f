# A last signal that is summed passed for totals

Script: `tests/bugs/reports/bug_last_signal_that_is_summed_passes_for_totals.py`. Found by an independent tester of these fixes.

**How it showed.** A sound file was refused. 0.8.0 was right.

**Cause.** The label was sought in every cell.

**Fix.** It must be the first that is not empty.

**Tests.** The script.
