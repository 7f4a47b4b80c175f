# A pattern put together from parts lost its backslash

Script: `tests/bugs/sql/bug_built_regex_loses_backslash.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** `plant\\line` matched `plantline1`.

**Cause.** The guard against the optimiser's rewrite to LIKE saw only literals.

**Fix.** Any other pattern passes through the same guard as a function, which is folded with it.

**Tests.** The script.
