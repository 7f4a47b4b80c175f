# A label in quotes was respelt as a number

Script: `tests/bugs/sql/bug_quoted_label_loses_its_zeros.py`. Found by an independent test of this round's fixes. It came with the fix of
[sql-quoted_default_makes_text](sql-quoted_default_makes_text.md), and was in no release.

**How it showed.** `'007'` came back as `'7'` in a union of text, and `ifnull(n, '0') LIKE '2%'` got 400.

**Cause.** A chain of unions was judged pair by pair, any text that parsed was a number, and nothing looked at how the value was used.

**Fix.** Text with a leading zero or plus is no number. `defaults::keep_labels` looks at all branches of a chain first. A query that does
not pass coercion with its quoted numbers as numbers is coerced again with them as text, which also covers a use further up, through a
subquery's column. It costs a second pass for queries that fail.

That choice is for the whole query, so one that uses one such value as text has text for all of them, as in 0.5.0. Uses that take either
type, such as `||`, get the number.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
