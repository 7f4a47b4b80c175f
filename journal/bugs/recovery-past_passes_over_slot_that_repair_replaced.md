# A restore passed over a slot that a repair had replaced

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_past_passes_over_slot_that_repair_replaced.py` shows it.

**How it showed.** It succeeded without those rows, and so did an undelete.

**Cause.** Only the feed heeded the repair's mark.

**Fix.** The past's one reader of logged rows fails at it, and names the slot. See [the design](../noticing-losses-in-the-past.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
