# A row with a cell too many or too few was saved if it ended in an empty one

Script: `tests/bugs/clients/bug_csv_wrong_cell_count_accepted.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** An unquoted `1,250` became kw=1 and rpm=250, with status 0.

**Cause.** Every row was allowed a trailing delimiter more or less.

**Fix.** The first rows show whether rows end in a delimiter, and every row must then have that width. One that ends with a value under
the last name is also right. The design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
