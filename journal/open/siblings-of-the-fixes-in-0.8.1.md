# What the fixes of 0.8.1 have left, without a script

Their authors and testers named these. Many are from reading. Each needs a script, and then a fix. [Older faults](../what-0.8.0-admitted.md) have their own list.

| Area | What can go wrong |
|---|---|
| Connections | Behind a proxy, a write goes on if its client has vanished without a reset and its wait is hidden: by TLS, by a large body, or by a close within 0.1 s |
| SQL, wrong | A tiny bare numeric that comes from a column is rounded to 18 places in a product. A dividend of over 28 whole digits gets only four more places. A row that has become a subquery's column is never NULL. A range whose constant ends are in different clauses can have a local date and a time in UTC |
| SQL, right in 0.8.0 and now refused | A view with `SELECT * … ORDER BY ALL` after the drop of a field. `lag(x, 1, y)` of a bare numeric with over 28 places, if `y` is in the millions. A product of two means of decimals from 1e20. A mean of quotients of about 24 whole digits beside another decimal. `SELECT * … UNION ALL …` beside a new field in rows that fail its condition. `INSERT … SELECT` of unsigned times integer above 2^53 into a new field |
| SQL, refused in every release | `SELECT t.* FROM public.t`. `DISTINCT ON (1)` with swapped aliases. `SELECT DISTINCT … ORDER BY 2` of an unnamed figure over aggregates. Four bare numerics in one product. `NULL * interval`. `> ALL(subquery)` in a left join's `ON` |
| Loading | A file of line protocol whose last line has neither a time nor a line end is refused, if all its other lines have times. It is byte for byte a cut export |
| Restores | One into a writer's pause can be short if that writer runs 0.8.0, or its note takes over 2 s. In a roll, a node of 0.8.0 can give a shorter copy than a later restore to that time. A cut that is in flight through an outage of under about 20 s keeps its date, and can hold a write from later in the outage. One after 950 final deletes that cut buckets, and `retain --now`, takes over 20 s. One hung for over 40 s on a full store |
| Undeletes | Beside 0.8.0, one that is retried makes two events in the feed. After the repair of a lost split, one fails until the next trim. One of part of a bucket whose raw rows a final retention erased keeps the remainder's figures. On a full store, one of a rollup's figures waits for room under the lock that freeing a dropped table needs |
| The feed | After a roll back, the event `undelete` is lost if another event came during it. A consumer that alternates with nodes of 0.8.0 starts a large slot again each time, if an erasure followed it. A cursor at the very edge of the past may get 500 for 410. A condition of 300 to 1,500 names is 3 to 15 times slower since its memory is counted |
| Stored objects | A move's restore passes if its last backup was never run, went to another place, or may not delete there. A node's puts to a segment store behind a slow uplink may be given up as stalled. `verify` passes a lost segment that a split or a crash left behind inside a volume, and with `--quick` any such. A backup still copies a finally dropped database's segments for over a minute |
| Sites | Beside nodes of 0.8.0, some one-way cuts between workers and query nodes leave no node that both writes and answers. A full standby frees nothing for a dropped table or deleted rows. With 0.8.0 at either site, `rejoin` applies a repeated rename twice |
| The store | A crash just after a parting word was claimed needs both peers. A memo of 0.8.0 is believed, though it may be that of an old disk. A fork that has overtaken the other side's changes of seats, and then begins a further era, goes unseen. In one or two zones, a dead process is not replaced if the root's leader has never heard it under 0.8.1. Receipts of directories that have gone are never pruned. A store that was founded by mistake, and restarted, serves beside the older one. A disk from before a loss that 0.8.0 accepted over damaged records can keep puts that the others lack. Deleted keys of a directory that came back can be read for some seconds after a loss, if the group with the receipt is away, or its leader runs 0.8.0 or has restarted without the flag. A replacement in a copy shares its original's memos if that is down as it joins |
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
