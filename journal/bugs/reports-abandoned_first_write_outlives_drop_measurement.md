# A table's abandoned first write outlived `DROP MEASUREMENT`

Script: `tests/bugs/reports/bug_abandoned_first_write_outlives_drop_measurement.py`. Found by an independent tester of reports.

**How it showed.** A point whose client had gone showed after the later drop of its table.

**Cause.** The drop relied on its commit to void writes under way, and without a table it made none.

**Fix.** See [the design](../gate-for-changes.md). It fences the databases in which it finds no table, and looks again.

**Tests.** The script.
