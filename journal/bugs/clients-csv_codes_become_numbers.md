# Codes and addresses became numbers unsaid

Script: `tests/bugs/clients/bug_csv_codes_become_numbers.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** `0042` was 42, `192.168.100.200` was 192168100200, and `--strings '*'` did nothing.

**Cause.** Both parse as numbers, and `*` was dropped from all four flags.

**Fix.** A column of IP addresses is text. One with leading zeros is still numbers, since padded readings are common and a type is for
good, but a note names it and `--strings`. `*` is refused, except by `--floats`. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
