# Blanks inside quotes were cut off

Script: `tests/bugs/clients/bug_csv_quoted_text_trimmed.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** `"  indented"` was saved as `indented`, and `"WT01 "` joined the series `WT01`.

**Cause.** Cells were trimmed after the quotes were gone.

**Fix.** The reader trims only outside quotes. Names, times and numbers are trimmed where they are read as such. The design and its
costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `a_stray_quote_or_byte_costs_its_own_line_wherever_a_block_ends` in `src/client/write/table/tests.rs`.
