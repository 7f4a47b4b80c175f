# A float default of `lag` got false digits

Script: `tests/bugs/answers/bug_float_default_of_lag_gets_false_digits.py`. Found by an independent tester of queries.

**How it showed.** 5000000.5 became 5000000.49999999977895493632.

**Cause.** The function casts its default with Arrow's cast, which multiplies in floats.

**Fix.** The default is made a decimal by way of its text while the query is planned, which costs nothing.

**Tests.** The script, and `tests/clients/postgres/test_numbers.py`.
