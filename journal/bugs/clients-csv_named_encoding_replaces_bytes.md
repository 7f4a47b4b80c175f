# Bytes that were not of the named encoding became U+FFFD

Script: `tests/bugs/clients/bug_csv_named_encoding_replaces_bytes.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** `Røst` and `Råst` became one site, with status 0.

**Cause.** The decoder replaced them before the test for UTF-8.

**Fix.** It decodes without replacement, and such a row is bad. A true U+FFFD is kept. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
