# A stray quote swallowed the CSV rows after it

Script: `tests/bugs/clients/bug_csv_stray_quote.py`. Found by an independent test of clients and loading, before this round's fixes.

**How it showed.** 12 of 20 rows went into one cell, with status 0.

**Cause.** The reader took text after a closing quote.

**Fix.** A quote must close at its cell's end, or its line is bad and the next is read afresh. Two stray quotes can make valid CSV, so
a row of several lines is bad too if its first line and a later one are rows by themselves. The price is that a true cell which holds
rows of the same file is read as those rows, with status 1. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `a_stray_quote_or_byte_costs_its_own_line_wherever_a_block_ends` in `src/client/write/table/tests.rs`.
