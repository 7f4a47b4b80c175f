# Numeric in an array is shown with 38 places

Found by an independent tester of 0.9.0.

**How it showed.** A `NUMERIC` in an array becomes text with all its 38 places, as in `9.99500000000000000000000000000000000000`.

**Cause.** `numeric::shown` knew only a bare `NUMERIC`, and Arrow shows the items of a list with all their places.

**Fix.** It descends into lists and structs. Casts, `array_to_string`, `csv`, `pretty`, PostgreSQL's text, Grafana and the console use it. The console had shown even a bare one with all its places.

**Cost.** None for other types.

**Test.** `tests/bugs/dialect/bug_numeric_in_an_array_is_shown_with_38_places.py`.
