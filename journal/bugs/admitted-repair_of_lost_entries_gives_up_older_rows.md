# Giving up a lost entry destroyed the older rows of other tables

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_repair_of_lost_entries_gives_up_older_rows.py` shows it.

**How it showed.** They shared a segment with a table that the entry had made.

**Cause.** The segment was unlisted whole.

**Fix.** The tables that name only what the catalog knows are kept.

**Cost.** A table to which the lost entries added a column still loses all its rows of that segment.

**Tests.** The script, with and without `--control`.
