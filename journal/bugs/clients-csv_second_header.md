# Rows under a second header were saved under the first one's names

Script: `tests/bugs/clients/bug_csv_second_header.py`. Found by an independent test of clients and loading, before this round's fixes.

**How it showed.** `kw` and `rpm` were swapped in the second of two joined exports.

**Cause.** Any header but an exact repeat was one bad row.

**Fix.** Its rows are bad too, until the first header comes again. Loading them under their own names would need a survey for each
part, and was not built. The design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
