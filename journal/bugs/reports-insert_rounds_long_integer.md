# `INSERT` rounded a long integer

Script: `tests/bugs/reports/bug_insert_rounds_long_integer.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** 2^53 + 1 became 2^53.

**Cause.** Casts to a float were not checked.

**Fix.** An integer, or the whole part of a text or decimal, must be kept exactly. A fraction, and a number with an exponent, are rounded as
before.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
