# `'time'` in single quotes erased the rows of all times

Script: `tests/bugs/erasing/bug_delete_with_quoted_time.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** `DELETE FROM t WHERE 'time' > '2025-03-02T00:00:00Z'` erased the earlier rows too.

**Cause.** Two texts were compared as texts, and `time` sorts after every date.

**Fix.** The check of [the unknown name](erasing-delete_by_unknown_name.md) refuses a test that names no column. It also refuses a sum of
two moments and a moment taken from a duration. `WHERE 1 = 1` is refused with them, which a generated statement may notice.

**Tests.** The script, and `a_slip_in_a_condition_erases_nothing` in `tests/cluster/erasing.rs`.
