# Numeric in an array is shown with 38 places

Found by an independent tester of 0.9.0.

**How it showed.** A `NUMERIC` in an array becomes text with all its 38 places, as in `9.99500000000000000000000000000000000000`.

**Cause, as the tester read it.** crates/sql/src/mend/numbers.rs, `by_its_text`, and `numeric::shown` know only a bare `NUMERIC`, and Arrow shows the items of a list.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_numeric_in_an_array_is_shown_with_38_places.py`.
