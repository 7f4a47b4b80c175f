# A quotient of whole decimal columns was cut to four places

Script: `tests/bugs/answers/bug_quotient_of_whole_decimal_column_is_cut_to_four_places.py`. Found by an independent tester of queries.

**How it showed.** 2 faults in 300,000 parts were a rate of 0.

**Cause.** Only decimals from a cast got more places, since others may stand for integers.

**Fix.** [One type of 38 places](../numeric.md), which costs a step in long arithmetic for each value.

**Tests.** The script, and `tests/clients/postgres/test_numbers.py`.
