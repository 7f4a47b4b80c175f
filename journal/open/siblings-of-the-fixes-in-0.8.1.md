# What the fixes of 0.8.1 have left, without a script

Their authors and testers named these. Many are from reading. Each needs a script, and then a fix.

| Area | What can go wrong |
|---|---|
| Connections | Behind a proxy, a write goes on if its client has vanished without a reset and its wait is hidden: by TLS, by a large body, or by a close within 0.1 s |
| PostgreSQL's port | In 1 of 24 revocations during a pipeline, data changed after the answer. A held cursor over `system.usage` or `pg_database` gives rows after its grant is lost. A pooler that prepares a statement on another connection can get other types than were described. JDBC's `setTime` is refused |
| SQL, wrong | A decimal dividend gets only four more places. A view with `\|> ORDER BY 2` shifts after a new field. `INSERT` into a rollup's closed time is unchecked |
| SQL, right in 0.8.0 and now refused | Steps and states over a join `USING (hour)`. `duration_in` joined to a filtered register. Gap filling beside a full join of one-row tables. A view with a list of names over `public.t.*`, or after a listed field is dropped. A bound decimal default that is divided twice |
| Loading | `write --key` can save part of a large file. An export with CRLF that is cut in a line still loads |
| InfluxQL | After a `DELETE` that matched nothing, `undelete` takes back the one before. An undelete that begins and ends within one search goes unnoticed. `v & 1` over integers and floats matches nothing |
| Restores | A rollup's bucket that a later final delete has cut, and a final retention emptied, is taken from the source's present, so it can hold later writes. A writer that is paused without a failover can leave a restore short. One restore after `retain --now` lacked a bucket, and that did not repeat. A copy that inherits over 1,000 final deletes refuses new ones at first |
| Erasing | The bytes of the newest minute of a `retain --now` may stay in the past. `database drop s --now`, given to clear a new `s/rp` that blocks an undrop, destroys the dropped original, which 0.8.0 kept. `field drop --match` of over 1,000 fields is final, empties a dropped namesake, and spares fields that only that has |
| Undeletes | A promotion leaves one part done if the standby needs over 20 s to copy for it. One that is retried makes two events, which `rejoin` may count twice. After the repair of a lost split, one fails until the next trim |
| The feed | After a roll back, the event `undelete` is lost if another event came during it. `coalesce(f, 1) / 2 > 0` skips the rows of tables that lack `f`. A consumer that alternates with nodes of 0.8.0 starts a large slot again each time, if an erasure followed it. After a lowering that was abandoned late, an old cursor gets 500 for 410 |
| Stored objects | A slot whose gets keep failing stops its stream's trimming. `repair` once called a bucket sound while a running writer's blank slot was missing. A rollup may be sealed without rows that a repair has just taken. A start ignores the landmark of a stream that the catalog never opened |
| Sites | `site/spare` can be stale after a time when only 0.8.0 ran. A promotion whose entry was already chosen resumes at the next start. Beside nodes of 0.8.0, some one-way cuts between workers and query nodes leave no node that both writes and answers |
| The store | A crash between using a memo and writing the next. A store that is copied on one machine shares its memos' paths. A fork that later changes more seats of the same groups goes unseen. In one or two zones, a dead process that the root's leader never heard is not replaced. A ring that returns just after `--accept-loss`, before the others are ready, can mix two histories. An empty replacement can take the wrong one of two histories |
| Clocks | A staggered reboot may be recorded as no stop |
| Rolls | A step that was interrupted is resumed whole, without a new count of the workers |

Guards that are missing or weak:

- A deterministic test of `standby/influxql_reads_two_cuts`, the feed in the random story of the past, and lowering and skew in `models/cuts.pml`.
- `admitted/promotion_leaves_undelete_half_done` also holds if no row comes back. Only a tester's variant, which blocks puts, showed the undelete finishing.
- The guards of revocations cover waits for the client, and none for the store.
- The test of when expired rows are freed lacks its sparse rows: see [the check of changed tests](../second-check-of-changed-tests.md).
