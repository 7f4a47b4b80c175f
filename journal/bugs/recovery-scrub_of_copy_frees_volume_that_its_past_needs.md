# A scrub of a copy freed a volume that its past needed

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_scrub_of_copy_frees_volume_that_its_past_needs.py` shows it.

**How it showed.** An earlier delete could no longer be taken back.

**Cause.** A volume with a stand-in for one of its parts no longer counted as needed, though readers open it.

**Fix.** It counts. See [the design](../grafts-and-shared-segments.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
