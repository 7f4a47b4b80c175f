# A bare numeric of a field kept ten places

Script: `tests/bugs/answers/bug_bare_numeric_of_a_field_keeps_ten_places.py`. Found by an independent tester of queries.

**How it showed.** A current of 1.5e-12 A failed `> 0`.

**Cause.** The planner takes a bare `NUMERIC` for `DECIMAL(38, 10)`.

**Fix.** [One type of 38 places](../numeric.md), which costs a step in long arithmetic for each value.

**Tests.** The script, and `tests/clients/postgres/test_numbers.py`.
