# An open `/*` swallowed the WHERE of a DELETE

Script: `tests/bugs/erasing/bug_delete_with_open_comment.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** A comment that ended in `* /` left 0 of the 6 rows of other devices.

**Cause.** The lexer took the end of the text for the end of the comment.

**Fix.** The lexer stays before an open comment, and no token is read there, so every statement fails with "has no closing */". Merely
stopping there is not enough: the `/` would be read as a division or as the start of a regular expression. No cost.

**Tests.** The script, and `a_comment_hides_no_more_than_itself` in `crates/influxql/src/syntax/tests.rs`.
