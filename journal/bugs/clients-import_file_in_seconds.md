# A file for `influx -import` in seconds was saved in 1970

Script: `tests/bugs/clients/bug_import_file_in_seconds.py`. Found by an independent test of clients and loading, before this round's fixes.

**How it showed.** All 10 rows were saved in the second second of 1970, with status 0.

**Cause.** Any of an export's comments switched the load to nanoseconds, unchecked.

**Fix.** Only the heading that `influx_inspect` writes makes nanoseconds certain. Without it, a time that looks like another unit's stops
the load and names `--precision`; a file is checked before anything is sent, so it is read twice.

**Tests.** The script, and `only_a_true_export_is_taken_for_nanoseconds_unasked` in `src/client/write/lines.rs`.
