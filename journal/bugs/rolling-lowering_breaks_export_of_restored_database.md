# A lowering broke off the export of a restored database

Found by an independent tester of rolls. `tests/bugs/rolling/bug_lowering_breaks_export_of_restored_database.py` shows it.

**How it showed.** The query failed for a missing segment.

**Cause.** The janitor asked after no scan of a copy.

**Fix.** It goes by what the manifests listed when the copy's oldest scan began. See [the design](../grafts-and-shared-segments.md).

**Cost.** When a copy's loans change, the coordinator asks its owners and followers once.

**Tests.** The script, with and without `--control`.
