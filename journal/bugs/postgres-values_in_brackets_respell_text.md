# `VALUES` in brackets respelt text

Script: `tests/bugs/postgres/bug_values_in_brackets_respell_text.py`. Found by an independent tester of PostgreSQL's port.

**How it showed.** The tag `'007'` became `'7'`.

**Cause.** Only a bare `VALUES` had its cells read apart.

**Fix.** Brackets are looked through. In any other `VALUES`, a column with such a code is text.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
