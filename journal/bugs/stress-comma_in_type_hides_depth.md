# A comma in a type hid the length of an expression

Script: `tests/bugs/stress/bug_comma_in_type_hides_depth.py`. Found by an independent test of crashes, hangs and memory, before this round's fixes.

**How it showed.** A sum of 45,000 terms, with a `STRUCT<a INT, b INT>` after every 1,900, overflowed the stack of a release build. The
build that the tests use ran it for 20 s instead.

**Cause.** The check on tokens took every comma for the end of a list's item.

**Fix.** A comma between the `<` and `>` of STRUCT, MAP or ARRAY ends nothing. A column called `map` before a `<` can only make the count
too high. No cost.

**Tests.** The script, and `oversized_queries_are_refused_by_name` in `crates/sql/tests/sql/limits.rs`, which fails without the fix in
either build.
