# Questions about each meter got 400

Script: `tests/bugs/strain/bug_questions_about_each_meter_get_400.py`. Found by an independent test of 0.8.1.

**How it showed.** With a million meters, a join to their assets and `increase` by meter got 400 for memory at the defaults.

**Cause.** A join's left side, the owners' groups and the pieces of courses were each held whole.

**Fix.** All three [spill by bins](../spilling-by-bins.md), which has the cost.

**Tests.** The script, and `tests/clients/test_fleet.py`.
