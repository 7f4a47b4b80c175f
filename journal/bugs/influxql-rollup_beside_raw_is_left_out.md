# `FROM t, ten.t` read only the first source

Script: `tests/bugs/influxql/bug_rollup_beside_raw_is_left_out.py`. Found by an independent test of clients and connectors, during this round.

**How it showed.** The device that only the rollup still had was missing, with 200.

**Cause.** Repeated sources were dropped by name and database, without the rollup.

**Fix.** The rollup is part of a source's identity. Rows that both have are then counted in both, as with two policies in InfluxDB. No cost.

**Tests.** The script, which does not depend on timing.
