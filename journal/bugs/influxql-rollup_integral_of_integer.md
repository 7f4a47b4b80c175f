# `integral(kw::integer)` gave less from a rollup

Script: `tests/bugs/influxql/bug_rollup_integral_of_integer.py`. Found by an independent test of clients and connectors, during this round.

**How it showed.** It gave 0 where the raw rows give 60.

**Cause.** A stretch is stood in for by three points, of which the middle one is made up to keep the area. That value was cast to an integer
like a stored one.

**Fix.** Those points are not cast. No cost.

**Tests.** The script, which does not depend on timing.
