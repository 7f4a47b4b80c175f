# Coalesce of a time and text is refused

Found by an independent tester of 0.9.0.

**How it showed.** `coalesce(valid_to, '2100-01-01')` gets 400 with "Expect to get struct", for dates, times and zoned times alike.

**Cause.** DataFusion's `coalesce` finds no common type of a time and text.

**Fix.** The text then takes the type of the others.

**Cost.** None.

**Test.** `tests/bugs/dialect/bug_coalesce_of_a_time_and_text_is_refused.py`. `tests/clients/test_meanings.py` has its siblings.
