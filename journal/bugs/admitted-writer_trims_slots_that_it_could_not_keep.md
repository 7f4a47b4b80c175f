# A writer trimmed slots that it could not keep

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_writer_trims_slots_that_it_could_not_keep.py` shows it.

**How it showed.** After a minute of refused reels, a delete's undo was lost and a cursor got 410.

**Cause.** The writer gave up after three failures.

**Fix.** Only a full store lets unpacked slots go. A long backlog is packed in steps. See [the design](../noticing-losses-in-the-past.md).

**Cost.** The stream grows while reels are refused.

**Tests.** The script, with and without `--control`.
