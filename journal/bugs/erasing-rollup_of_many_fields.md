# A rollup of a very wide bucket aborted its node at every start

Script: `tests/bugs/erasing/bug_rollup_of_many_fields.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** 70,000 fields of one series in one hour, or 70 strings of 1 MB, made the node panic within seconds of `rollup create`,
and again after each restart.

**Cause.** All the figures of a bucket went into one row, whose format is sized for one line: under 65,536 runs of columns, and under 256
MiB of strings.

**Fix.** A bucket's figures are written as several rows of one series and time, of about 10,000 cells or 8 MiB each. The memtable joins
them, as it does lines that add fields to a point. The stored form is the same, and ordinary buckets are still one row.

**Tests.** The script, which does not depend on timing.

**What is left.** The joined row is still held whole when it is written to a segment. That is
`writes/merge_of_one_large_row_exceeds_memory`.
