# An abandoned write showed after an InfluxQL `DELETE` that found no rows

Script: `tests/bugs/history/bug_late_write_outlives_influxql_delete.py`. Found by an independent test of the core.

**How it showed.** A client gave up on the first point of a series, and deleted that series through another node. The point showed when a link healed.

**Cause.** The statement commits only the series that it finds. If it finds none, nothing tells the writer to ask whether the late batch's client still waits.

**Fix.** Before its scan, the statement fences each stream of the database, by a fetch of nothing with a barrier. The writer then contests every batch that names
a slot up to its next, waits for the batches that it has already lined up, and then for the slots in flight. So an abandoned batch is either seen by the scan or
refused. A batch is good for one generation only, so the fence needs no record. An older writer answers the same message, but only waits for its slots.

**Rejected.** Committing the filters that the condition spells out misses regular expressions, and uses up a deletion in every table that a statement names. A
note in the catalog that contests the database's batches costs an entry, and alone misses a slot whose put is slow.

Not covered: `DROP MEASUREMENT` of a table that only an abandoned, referred write is about to create.

**Cost.** A round trip to each of the database's writers. Until a receiver hears of a later slot, its batches on those streams cost a question, whatever their
database. **Tests.** The script, and `an_abandoned_batch_shows_right_after_a_fence_or_never` in `tools/sim/tests/sim/batches.rs`.
