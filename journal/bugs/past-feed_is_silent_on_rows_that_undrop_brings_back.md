# The feed was silent on rows that an undrop brought back

Found by an independent tester of the past. `tests/bugs/past/bug_feed_is_silent_on_rows_that_undrop_brings_back.py` shows it.

**How it showed.** A consumer never learned of the rows that a namesake's final period had kept from it.

**Cause.** An undrop was told without regard to its veils.

**Fix.** An `undelete` event follows for each veiled table. A consumer that had got those rows is told too.

**Tests.** The script, with and without `--control`.
