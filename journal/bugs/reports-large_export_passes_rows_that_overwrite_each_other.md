# A large export passed rows that overwrite each other

Script: `tests/bugs/reports/bug_large_export_passes_rows_that_overwrite_each_other.py`. Found by an independent tester of reports.

**How it showed.** An export of 800,000 rows with one collision succeeded.

**Cause.** Past 100,000 points, only a sample was remembered.

**Fix.** Each 100,000 points go to a scratch file as a sorted run, and the runs are merged at the end, in 2 MiB. A point is its time and a 64-bit hash of its series, so a false
refusal needs two series with one hash at one time. Fields that are 64 columns apart no longer share a bit.

**Cost.** 24 bytes of file for each row, only for an export that omits a tag or adds a column. A late collision breaks the connection off at the end.

**Tests.** The script, and a seeded one in `crates/sql/src/encode/collisions.rs`.
