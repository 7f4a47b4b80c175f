# What the fixes of 0.8.1 have left, without a script

Their authors and testers named these. Many are from reading. Each needs a script, and then a fix. [Older faults](../what-0.8.0-admitted.md) have their own list.

| Area | What can go wrong |
|---|---|
| Connections | Behind a proxy, a write goes on if its client has vanished without a reset and its wait is hidden: by TLS, by a large body, or by a close within 0.1 s |
| PostgreSQL's port | A write that is held up between its last check and its writer, or for over 3 s in the store, can land after a revocation is answered. With asyncpg, `unsigned / $1` may keep its fraction, and `kw::real = $1` miss its row. A parameter beside an hour that a stored view extracts is described as an integer. `DATE + $1` with a time of day is refused |
| SQL, wrong | A quotient of two numbers without places, and a mean of decimals, get only four more places. Arithmetic on long bare numerics is rounded to 18 places, so `1e-12 * 1e-12 * 1e12` is 0. A range whose ends are in different clauses can have a local date and a time in UTC. `ROW(a, b) IS NULL` misses a row of NULLs. `extract(day FROM interval '3 days' - X)` can be a day below PostgreSQL's |
| SQL, right in 0.8.0 and now refused | A view after the drop of a field that it lists. A course over a join by a period whose edges are unknown, such as `floor(extract(epoch FROM time) / 900)` |
| SQL, refused in every release | `SELECT t.* FROM public.t`. `DISTINCT ON (1)` with swapped aliases |
| Loading | A file of line protocol without a final newline is refused if its last line has no time |
| InfluxQL | On a table without tags, `undelete` passes over a `DELETE` that matched nothing |
| Restores | One can be short if a writer's pause begins while the cut is in flight, or that writer runs 0.8.0. In a roll, a node of 0.8.0 can give a shorter copy than a later restore to that time. One after 950 final deletes that cut buckets, and `retain --now`, takes over 20 s. Seed 90000000092 of the simulation gets "there was no database grid at that time" |
| Erasing | `field drop --match` of over 1,000 fields is final, empties a dropped namesake, and spares fields that only that has. A final retention on a table that has had deletes closes the empty old time of its database's other rolled-up tables, so a backfill there gets 400 |
| Undeletes | A promotion leaves one part done if the standby needs over 20 s to copy for it. One that is retried makes two events, which `rejoin` may count twice. After the repair of a lost split, one fails until the next trim. One of part of a bucket whose raw rows a final retention erased keeps the remainder's figures |
| The feed | After a roll back, the event `undelete` is lost if another event came during it. A consumer that alternates with nodes of 0.8.0 starts a large slot again each time, if an erasure followed it. After a lowering that was abandoned late, an old cursor gets 500 for 410. A condition of 300 to 1,500 names is 3 to 15 times slower since its memory is counted |
| Stored objects | A move's last backup that fails before it writes to its place does not stop the restore. A node's puts to a segment store behind a slow uplink may be given up as stalled. `verify` passes a lost segment of the past that is unlisted and not yet marked |
| Sites | Beside nodes of 0.8.0, some one-way cuts between workers and query nodes leave no node that both writes and answers. A full standby frees nothing for a dropped table or deleted rows, nor while the primary has a database that it lacks, and may show no `problem`. Copies for an undelete are abandoned on a slow link. `rejoin` once made a stranded copy anew with only its later rows. With 0.8.0 at either site, or past 2 KiB of renames, it applies a repeated rename twice |
| The store | A crash just after a parting word was claimed needs both peers. A memo of 0.8.0 is believed, though it may be that of an old disk. A fork that has overtaken the other side's changes of seats, and then begins a further era, goes unseen. In one or two zones, a dead process is not replaced if the root's leader has never heard it under 0.8.1. Receipts of directories that have gone are never pruned. A store that was founded by mistake, and restarted, serves beside the older one. A disk from before a loss that 0.8.0 accepted over damaged records can keep puts that the others lack |
| Memory | Limits on databases, names and the log's tail follow the coordinator's `--memory`, so a smaller node is not protected. Some records still add to a full tail. A rollup's step and a lookup by tags hold indexes of the formats before 0.8.0 without a bound. The lists of tables that requests pin have no bound together. Three stalled consumers of very large rows keep others from large rows. Loading keys of 60 KB took a node of 320 MiB to 381 |

Guards that are missing or weak:

- Lowering and skew in `models/cuts.pml`.
- The guards of revocations cover waits for the client, and none for the store.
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
