# One file overwrote another's rows unsaid

Script: `tests/bugs/clients/bug_csv_files_overwrite_unsaid.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** 20 of 40 rows were left, with no note.

**Cause.** Each file had its own memory of rows.

**Fix.** The command has one, in `repeats.rs`. The state of the repeated hour is not carried over: with a file for each sensor, that
would put all of the second file in the second pass. An hour that is split over files gets the note. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
