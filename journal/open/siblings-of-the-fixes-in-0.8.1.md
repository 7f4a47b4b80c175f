# What the fixes of 0.8.1 have left, without a script

Their authors and testers named these. Many are from reading. Each needs a script, and then a fix. Those that 0.9.0 has fixed with a script are taken out, and those that need 0.8.0 to run can no longer occur. [Older faults](../what-0.8.0-admitted.md) have their own list.

| Area | What can go wrong |
|---|---|
| SQL, right in 0.8.0 and now refused | A view with `SELECT * … ORDER BY ALL` after the drop of a field. A mean of quotients of about 24 whole digits beside another decimal. `SELECT * … UNION ALL …` beside a new field in rows that fail its condition. `INSERT … SELECT` of unsigned times integer above 2^53 into a new field |
| SQL, refused in every release | `SELECT t.* FROM public.t`. `SELECT DISTINCT … ORDER BY 2` of an unnamed figure over aggregates. Four bare numerics in one product. `NULL * interval`. `> ALL(subquery)` in a left join's `ON` |
| Poolers | A connection keeps the types that it last described a statement with. If a pooler lets two clients of one token share that statement, and their values gave them different types, one misreads binary rows. [Why](../bugs/postgres-pooled_statement_at_other_node_gets_other_types.md) |
| Loading | A file of line protocol whose last line has neither a time nor a line end is refused, if all its other lines have times. It is byte for byte a cut export |
| Restores | One into a writer's pause can be short if that writer runs 0.8.0, or its note takes over 2 s. In a roll, a node of 0.8.0 can give a shorter copy than a later restore to that time. One after 950 final deletes that cut buckets, and `retain --now`, takes over 20 s. One hung for over 40 s on a full store |
| Undeletes | Beside 0.8.0, one that is retried makes two events in the feed. After the repair of a lost split, one fails until the next trim. On a full store, one of a rollup's figures waits for room under the lock that freeing a dropped table needs |
| The feed | After a roll back, the event `undelete` is lost if another event came during it. A consumer that alternates with nodes of 0.8.0 starts a large slot again each time, if an erasure followed it. A cursor at the very edge of the past may get 500 for 410. A condition of 300 to 1,500 names is 3 to 15 times slower since its memory is counted |
| Stored objects | A node's puts to a segment store behind a slow uplink may be given up as stalled. `verify` passes a lost segment that a split or a crash left behind inside a volume, and with `--quick` any such. |
| Sites | Beside nodes of 0.8.0, some one-way cuts between workers and query nodes leave no node that both writes and answers. A full standby frees nothing for a dropped table or deleted rows. With 0.8.0 at either site, `rejoin` applies a repeated rename twice |
| The store | A crash just after a parting word was claimed needs both peers. A memo of 0.8.0 is believed, though it may be that of an old disk. In one or two zones, a dead process is not replaced if the root's leader has never heard it under 0.8.1. Receipts of directories that have gone are never pruned. A disk from before a loss that 0.8.0 accepted over damaged records can keep puts that the others lack. |
| Memory | Small records that must not be refused still add to a full tail of the log. A flush can break off, with 503, a query whose latest rows go on in files |

Guards that are missing or weak:

- Lowering and skew in `models/cuts.pml`.
- Nine scripts that were ported from 0.5.0 have not been seen to fail without their fixes.

## Tried, and no fault

| Suspicion | What was seen |
|---|---|
| A staggered reboot is recorded as no stop | Six stagings with gaps of 0 to 12 s, after crashes and stops, showed no expired row |
| A slot whose gets keep failing stops its stream's trimming | It does, until they work. Trimming would lose that slot's past |
| `repair` passes a running writer's missing blank slot | It does. No row is in it, and all rows show after a crash |
| `INSERT` into a rollup's closed time is unchecked | It gets 400 |
| InfluxQL's `v & 1` over integers and floats matches nothing | InfluxDB 1.6.7 gives the same rows |
| JDBC's `setTime` is refused | It works with the real driver |
| With asyncpg, `unsigned / $1` keeps its fraction | The field is described as `numeric`, for which PostgreSQL keeps it too |
| `DATE + $1` with a time of day is refused | So it is by PostgreSQL 15 |
| `extract(day FROM interval '3 days' - X)` is a day below PostgreSQL's | Its days and hours add up to the right length, as after `justify_interval` |
