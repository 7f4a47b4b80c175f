# A quotient of a wide decimal was cut to four places

Script: `tests/bugs/answers/bug_quotient_of_wide_decimal_is_cut_to_four_places.py`. Found by an independent tester of queries.

**How it showed.** 2 as a `DECIMAL(38)` over 300,000 was 0.

**Cause.** Places went by the type's whole digits, and not the value's.

**Fix.** [One type of 38 places](../numeric.md), which costs a step in long arithmetic for each value.

**Tests.** The script, and `tests/clients/postgres/test_numbers.py`.
