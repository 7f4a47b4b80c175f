# A wide `DELETE` starved beside continual drops

Script: `tests/bugs/erasing/bug_wide_delete_starves_beside_drops.py`. Found by an independent test of the fixes that work a statement out again.

**How it showed.** After 8 tries it got 503 and erased nothing, where 0.5.0 answered 200.

**Cause.** The drop of any measurement began the whole search again.

**Fix.** From the second try on, a measurement that is dropped meanwhile counts as dropped before the statement. One that has come back still begins it again.

**Tests.** The script.
