# Giving up a lost field destroyed its table's older rows

Found by a reading of the limits that the journal admitted. `tests/bugs/admitted/bug_repair_of_lost_field_gives_up_older_rows.py` shows it.

**How it showed.** 100 intact rows were gone, and beside a damaged manifest those of another table too.

**Cause.** A table that named any lost ID was left out whole, and so was a segment that no manifest listed.

**Fix.** Both are rewritten without the lost fields and the series that have a lost tag, as for a drop and a deletion.

**Cost.** The time grows with the square of the number of such series in one segment.

**Tests.** The script, with and without `--control`.
