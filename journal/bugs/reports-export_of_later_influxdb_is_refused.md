# An export of a later InfluxDB 1 was refused

Script: `tests/bugs/reports/bug_export_of_later_influxdb_is_refused.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** The load stopped at `CREATE RETENTION POLICY`.

**Cause.** Only `CREATE DATABASE name [WITH NAME policy]` was known before `# DML`.

**Fix.** Both statements are read, with their options and in any case. The form was checked against the source of `influx_inspect`, which
lists `autogen` for every database of several policies, and the others in no order. So its export cannot tell the default. No real export
was run.

**Tests.** The script, and `a_policy_is_defined_by_either_statement_in_any_case`.
