# Decimals that 0.8.0 answered were refused

Script: `tests/bugs/answers/bug_decimals_that_0_8_0_answered_are_refused.py`. Found by an independent tester of queries.

**How it showed.** A product of two means of 2e10 overflowed.

**Cause.** The places that 0.8.1 added left 20 whole digits.

**Fix.** [One type of 38 places](../numeric.md), which costs a step in long arithmetic for each value.

**Tests.** The script, and `tests/clients/postgres/test_numbers.py`.
