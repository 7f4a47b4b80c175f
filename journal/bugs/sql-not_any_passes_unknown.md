# `ANY` was false where it should be NULL

Script: `tests/bugs/sql/bug_not_any_passes_unknown.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** `NOT (code = ANY([a, b]))` passed a row without `b`.

**Cause.** It is planned as `array_has`, or by the least and greatest item.

**Fix.** `= ANY` of a written list becomes IN, and any other `ANY` of an array the negation of `ALL`. Owners may no longer apply `= ANY` of
a computed array.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.

This fix was itself corrected: see [stress-chain_of_any_grows_without_end](stress-chain_of_any_grows_without_end.md).
