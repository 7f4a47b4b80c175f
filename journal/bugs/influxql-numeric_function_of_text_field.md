# A text field got a `stddev` of -0

Script: `tests/bugs/influxql/bug_numeric_function_of_text_field.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** Over `/.*/`, a measurement whose `value` is a string had a deviation of -0.0, and rows of null from `difference`.

**Cause.** The call was checked against the kind that wins, a float, and each table was then read with its own kind.

**Fix.** If some source has a kind that the call refuses, the call's input is cast to the winning kind, which passes over that source.
Functions that take any kind still read all. No cost.

**Tests.** The script, which does not depend on timing.

**What is left.** `WHERE v / 2 = 2` still divides as integers in the measurements where `v` is one.
