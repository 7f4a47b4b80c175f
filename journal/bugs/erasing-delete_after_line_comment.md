# A `--` comment ran past a carriage return

Script: `tests/bugs/erasing/bug_delete_after_line_comment.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** With lines that end in CR alone, `DELETE FROM t -- retired` lost its WHERE and erased every row.

**Cause.** Only LF ended the comment.

**Fix.** CR ends it too, as in line protocol. No cost.

**Tests.** The script, and `a_comment_hides_no_more_than_itself` in `crates/influxql/src/syntax/tests.rs`.
