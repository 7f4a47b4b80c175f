# Running SQL showed a line without its new field

Script: `tests/bugs/reports/bug_running_sql_shows_line_without_its_new_field.py`. Found by the fixer of its sibling in InfluxQL.

**How it showed.** A window query with `*` showed lines that were written meanwhile, with one of their two fields.

**Cause.** Its later parts were scanned under the first schema.

**Fix.** They make the same search as InfluxQL, for the tables whose `*` reaches the result.

**Tests.** The script.
