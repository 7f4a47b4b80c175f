# Overwrites of wide rows went uncounted

Script: `tests/bugs/clients/bug_csv_overwrites_forgotten.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** 100 rows were overwritten 40,000 rows back, with no note.

**Cause.** At 100,000 rows the memory kept only the last chunk's.

**Fix.** It has two generations, so the last 100,000 are always there. It is twice as large. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
