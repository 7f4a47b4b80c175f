# A bound half hour and braced text were misread

Script: `tests/bugs/postgres/bug_bound_half_hour_and_braced_text_are_misread.py`. Found by an independent tester of these fixes.

**How it showed.** 23.5 was cut to 23, and `{b,c}` was split.

**Cause.** No column was followed into a subquery, and text of a known type passed for an array in quotes.

**Fix.** The names that subqueries give to such values count as they do. Typed text in braces reaches the engine with a cast.
