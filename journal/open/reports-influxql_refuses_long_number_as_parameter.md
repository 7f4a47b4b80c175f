# InfluxQL refuses a long number as a parameter

Script: `tests/bugs/reports/bug_influxql_refuses_long_number_as_parameter.py`. Found by a tester of clients and SQL, by comparing with 0.8.0.

**How it showed.** With `{"most": 100000000000000000000}`, a query got 400, "no value was given for the parameter". 0.8.0 answered it.

**Cause.** `crates/sql/src/params.rs` now makes a decimal of such a number, and `crates/influxql/src/syntax/parser.rs` has no case for that.
