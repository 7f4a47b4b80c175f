# Undoing a drop by pattern brought back fields of earlier drops

Script: `tests/bugs/erasing/bug_undo_of_pattern_takes_older_drops.py`. Found by an independent test of erasing and retention, before this round's
fixes.

**How it showed.** "dropped 2 fields" was undone with "brought back 3".

**Cause.** The undrop took every hidden field that fits.

**Fix.** It takes those of the [last drop](erasing-undrop_takes_older_drop.md) that has any. Fields of several drops now take an undrop each.

**Tests.** The script.
