# Tiny numerics of columns multiplied to 0

Script: `tests/bugs/answers/bug_tiny_numeric_of_a_column_multiplies_to_zero.py`. Found by an independent tester of queries.

**How it showed.** 1e-12 times itself was 0.

**Cause.** A product got over 18 places only if its constants made it tiny.

**Fix.** [One type of 38 places](../numeric.md), which costs a step in long arithmetic for each value.

**Tests.** The script, and `tests/clients/postgres/test_numbers.py`.
