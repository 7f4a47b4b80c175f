# An undelete lacked a backfill after a final retention

Found by an independent tester of the core. `tests/bugs/past/bug_undelete_lacks_backfill_after_final_retention.py` shows it.

**How it showed.** It got 200, and a closed bucket stayed wrong. 0.8.0 has it too.

**Cause.** No bucket was computed anew before the bound of any final retention, even one that was older than the rollup.

**Fix.** Only those since the rollup's creation count.

**Tests.** The script.
