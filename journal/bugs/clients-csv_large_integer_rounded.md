# A large integer with `.00` was rounded

Script: `tests/bugs/clients/bug_csv_large_integer_rounded.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** 2^53 + 1 was saved as 2^53, with status 0.

**Cause.** Only cells without a fraction, and of under 39 digits, were checked.

**Fix.** A fraction of zeros counts as none, and the digits are compared with the float's as text. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
