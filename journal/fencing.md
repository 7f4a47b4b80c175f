# Fencing a shard's owner

## Choices

**No WAL put is ever given up.** A watermark may cover only a contiguous, settled prefix. If a failed put could be
abandoned, it could still land later, and a replay would then see a slot that the flush never did. The options were to
track such holes in the manifest, to close them with a conditional empty put, or to have none. The writer resends the same
bytes until they land and settles slots in order. The price is that one slow put holds up the later ones, so a put is sent
again after 400 ms, and after 750 ms no new put starts. That also bounds the writes whose fate an outage leaves unknown to
8 objects; all others are refused cleanly.

**Rows become visible after the check, not after the put.** A put that lands after the successor has listed the WAL is
in the store but will never be replayed. A query that began before the move could have seen it on the old owner.

**An owner never times out on a verdict.** The first plan was to answer "unknown" after 5 s. But a verdict lets the receiver
send the rows again under a new ID. With a pause between two timers, a copy's time-out could fire while the original was
still waiting to be admitted, and the original would then be ordered after the resend and after a later overwrite. The
receiver has its own deadline, so the owner needs none.

**After a replay the new owner reads the log's tail, not the manifest.** Our first plan reread the manifest to see
whether its claim was still the newest. Whoever claims does so after a log entry, so the tail says the same or more. It is one
get for a hundred shards in place of a hundred. It also covers a case that the manifest does not: a dropped database's WAL
is deleted without anyone claiming, and a stale owner would have answered with part of the rows.

**A tenure records the slot at which it began,** and a planned move advances the watermark even of a shard that had no
writes. Otherwise taking over one quiet shard means reading every WAL object that its busy node still has.

**Shards wait for each other's claims only after a crash.** Sharing one replay matters when a dead node left a minute of WAL. The
same 300 ms wait, together with a limit of 16 requests to a store process, made a restarted node take 0.7 s to serve its 68
shards at S3's latency. With a 30 ms wait after planned moves and more manifest requests at once, it took 0.22 s. The two
changes were measured together.

**A WAL hold starts before the put and outlives the tenure.** Releasing the slots of unacknowledged batches looked safe.
But the successor may have replayed one and shown it to a query; if it then crashed, the row would vanish again.

**A split shard that was never claimed gets a sealed manifest too.** Skipping to the grandparent would let its slow owner
create a manifest later, and flush into it what the children never see.

**One manifest object, not a root over sections.** A segment takes about 80 bytes to list. A shard that takes 100,000
points a second for a year has about 150,000 segments of 32 MB, so 12 MB to write each minute, against 9 MB of new data. That
is the limit of this choice (calculated, not measured). Sections would be a new form under a new level.

## Each rule has a test that fails without it

Each rule was taken out of `crates/shard` in turn, and `cargo test -p windlass-shard` run.

| Rule taken out | Test that failed |
|---|---|
| Read the tail after the put | `a_put_that_lands_after_a_takeover_is_not_acknowledged` |
| Compare the epoch, not only the owner | `owning_the_shard_again_does_not_acknowledge_a_put_of_the_earlier_epoch` |
| A batch or scan names its epoch | `a_batch_is_taken_only_by_the_epoch_it_names`, `a_scan_is_answered_only_by_the_epoch_it_names` |
| Verdicts are remembered | `an_outage_refuses_cleanly_and_a_refused_batch_stays_refused` |
| IDs below the low-water mark are ignored | `a_late_copy_does_not_undo_an_overwrite` |
| Claim before acknowledging | `no_write_is_acknowledged_before_the_claim` |
| No flush before the replay | `writes_are_taken_but_nothing_is_flushed_until_the_replay_is_done` |
| No query before the replay | `a_late_replay_ranks_below_new_writes_and_queries_wait_for_it` and three more |
| Check again after the replay | `an_owner_whose_replay_was_overtaken_does_not_answer` |
| A lower epoch never claims | `a_lower_epoch_never_claims_over_a_higher_one` |
| A sealed manifest is never claimed | `a_child_that_was_never_claimed_can_be_split_again` |
| The watermark covers settled slots only | `a_watermark_does_not_cover_a_put_in_flight` |
| A WAL waits for the heir's flush, not its claim | `a_wal_object_stays_until_every_shard_in_it_is_flushed` and two more |
| An inherited segment waits for every heir | `an_inherited_segment_goes_when_the_last_heir_lets_go` |

This also showed a weak test. The late-copy test passed with the memory of verdicts taken out, because its next step
resent the overwrite and repaired the damage. It now reads in between.

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| A scan waited for ever on a shard whose replay was stuck on a damaged WAL object, kept alive by heartbeats | The damaged-WAL test hung | The wait is bounded, and the query fails |
| One fast put on a metered store lifted the budget but not its debt, stalling writes for 17 s | Simulation | The debt is capped by the current price |
| A hedged put that landed after its slot was trimmed stayed for the life of the node | Simulation, which demands an empty WAL after healing | Each node lists its own WAL every 4 minutes |
| At 30 million points a second, copies of slow puts added to the overload that made them slow | The run on many machines | A put is copied only at four times the usual latency, and one in ten at most |
| A write that an old owner put *after* its successor had acknowledged another got 504, and a second takeover replayed it below that one: half of its line showed, for good. The flaw was in the protocol, not in its code | Simulation, once in about 30,000 seeds | A claim records where the old WAL ends. It costs one listing before the first write |
| A late copy of a scan's first request could restart a closed cursor, and the asker would mix pages of two snapshots | Reading | Pages carry a random run number |
| New series were not counted against the memory bound; a batch of them takes six times its size | Reading the memtable | The memtable's own figure tops up the reservation |
