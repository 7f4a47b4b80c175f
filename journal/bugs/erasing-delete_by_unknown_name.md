# A misspelt tag made a DELETE erase everything

Script: `tests/bugs/erasing/bug_delete_by_unknown_name.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** `DELETE FROM t WHERE idd != 'a'` left 0 of 9 rows, with no error.

**Cause.** A DELETE compiled its condition with the code of SELECT, which reads a name that the table lacks as the empty text. The test was
then true of every row, and the one filter had no tag.

**Fix.** `erase/terms.rs` admits only tests of time and of tags. A name that none of the statement's measurements has is refused. Where only
some lack it, a test that the missing tag passes is refused if it would match any row there.

It costs no speed. A clean-up script that names a tag before any line has brought it now gets an error in place of an empty success.

**Tests.** The script, and `a_slip_in_a_condition_erases_nothing` in `tests/cluster/erasing.rs`.

**Not taken.** Treating a lacking tag like a tag that is missing in a row, and so putting it among the filter's tags, is less code. But it
refuses `DELETE WHERE id = 'a' OR site = 'n'` beside a table that has only `site`, which is plain use and has one meaning.
