# InfluxQL refused a long number as a parameter

Script: `tests/bugs/reports/bug_influxql_refuses_long_number_as_parameter.py`. Found by an independent tester of the fixes.

**How it showed.** "No value was given". 0.8.0 was right.

**Cause.** Such a number had become a decimal for SQL, which InfluxQL did not know.

**Fix.** It reads that as a float.

**Tests.** The script.
