# Lines of new tables pass the limit of series

- **Found by** an independent tester of 0.9.0.
- **How it showed:** one request takes a database to twice its limit of series, and several at once to more, if their lines make tables or tags.
- **Cause:** the keeper set no room aside for series without a hash, and their rows were forced in later.
- **Fix:** [Claims on series](../claims-on-series.md). All lines of a request have promises before it asks for a column.
- **Cost:** see that entry.
- **Tests:** `tests/bugs/path/bug_lines_of_new_tables_pass_the_limit_of_series.py`.
