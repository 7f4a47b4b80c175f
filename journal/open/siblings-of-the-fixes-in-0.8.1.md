# What the fixes of 0.8.1 have left, without a script

Their authors and testers named these. Most are from reading. Each needs a script, and then a fix.

| Area | What can go wrong |
|---|---|
| Connections | A client behind a proxy that closes within 0.1 s of its request passes for half-closed, so its write goes on. One that half-closes later counts as gone. Nobody has tried to break that threshold |
| Flight | An empty ADBC batch is refused only on the node that ran the previous values. Another node can repeat them. Tenants share one list of bindings |
| PostgreSQL's port | Text with an offset may be the day before where nothing types it as a date, as in `coalesce($1, …)`. A bare `VALUES ($1), (5)` with `'007'` fails in asyncpg. The literal `'infinity'` is refused. In 1 of 24 revocations during a pipeline, data changed after the answer |
| SQL | Right in 0.8.0 and now refused: a course sampled by `to_unixtime(time) % n`, or joined `USING (hour)` over every hour. The median of a `DECIMAL(40,2)` is cut. Gap filling by a time plus days misses bounds from subqueries. A subquery in `INSERT … VALUES` gives an internal error |
| Loading | `write --key` saves a row of totals, refuses a trailing separator, and can save part of a large file. An `lp` export without a heading that is cut in a line still loads. `lp` exports colliding rows if the query omits a tag |
| InfluxQL | After a `DELETE` that matched nothing, `undelete` takes back the one before. An undelete that begins and ends within one search goes unnoticed |
| The past | A writer that is paused without a failover can leave a restore short. A row 5 s beyond a `retain --now` was still in a segment after 175 s. A restore can give a rollup a policy's name. A retried undelete makes two events, which `rejoin` may count twice |
| The feed | A consumer that alternates with nodes of 0.8.0 starts a large slot again each time, if an erasure followed it |
| Backups | `verify` skips reels and kept manifests. `backup --keep 6m` means minutes |
| Sites | In 3 of 7 runs, a standby that lost an entry just after showing its cut stalled with no `problem`, and `switch` hung. `promote` hangs if a manifest and the primary are both lost. Two tenants who each make the same new name are merged as one. An interrupted `promote` may run at the next start |
| Rights | An `INSERT` whose write fails after its deed keeps its row in the audit trail. A writer can flood that trail. A password in `--standby-of` is not hidden |
| Rolls | A step that was interrupted is resumed whole, without a new count of the workers |

Guards that are missing: one that revokes a token at every wait, a deterministic test of `standby/influxql_reads_two_cuts`, the feed and `repair` in the random story of the past,
lowering and skew in `models/cuts.pml`, and any test of the limit of 100,000 final deletes.
