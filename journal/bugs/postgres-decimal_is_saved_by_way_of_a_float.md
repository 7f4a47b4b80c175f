# A decimal was saved by way of a float

Script: `tests/bugs/postgres/bug_decimal_is_saved_by_way_of_a_float.py`. Found by an independent tester of PostgreSQL's port.

**How it showed.** 1.005 became 1.00.

**Cause.** Arrow multiplies a float by a power of ten, and rounds that.

**Fix.** A float becomes a decimal by its shortest text, in casts and in saving, at the cost of printing it. A literal that no float holds
is made a decimal where a statement selects it for a table with decimals.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
