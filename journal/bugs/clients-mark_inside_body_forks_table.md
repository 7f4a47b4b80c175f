# A byte-order mark inside a body made a look-alike table

Script: `tests/bugs/clients/bug_mark_inside_body_forks_table.py`. Found by an independent test of clients and loading, before this round's fixes.

**How it showed.** The first line of the second of two joined Windows files got 204 and went to a table whose name began with U+FEFF.

**Cause.** The mark was skipped only at the start of a body.

**Fix.** It is skipped before any line. A table that already has such a name gets no more lines. No cost in speed: it is one more case of a
match on a line's first byte.

**Tests.** The script, and `marks_comments_blanks_and_carriage_returns_are_skipped` in `crates/line/tests/line/rules.rs`.

A form feed or a no-break space before a line is still part of the name, since names may hold any Unicode.
