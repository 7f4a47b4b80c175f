# A bound half hour and text in braces are misread

Script: `tests/bugs/postgres/bug_bound_half_hour_and_braced_text_are_misread.py`. Found by an independent tester of the fixes.

**How it shows.** asyncpg sends 23 for 23.5 beside an hour that a subquery extracts. `ARRAY['a'] || $1` splits the text `{b,c}` into two items.

**Cause.** `may_have_fraction` (crates/postgres/src/params/places.rs) follows no column into a subquery. `unquote` (crates/sql/src/mend/arrays.rs) takes bound text for an array in quotes.
