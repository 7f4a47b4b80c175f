# The seeded simulation

[docs/simulation.md](../tools/sim/README.md) says what it does. This is why, and what it found.

## Our own world, not turmoil

turmoil simulates sockets, so the S3 client, HTTP and TLS would run in every seed, and a fault could only be aimed at
bytes. The product already takes a `Host`, a `Backend` and a `Network`. Simulating those three took about 850 lines, and
lets a fault be aimed at "this node's next manifest put, after it lands". A seed costs about 45 ms of one core for 22
simulated seconds. turmoil was not tried.

Replay was exact at the first attempt, because no crate under `Node` uses threads, the system clock or randomly seeded
maps. A digest of every request's bytes and time checks it.

Each request to the store or a peer is a task of the world, not of its sender. That one choice gives puts that land
after their sender has timed out, died or been evicted, and most of the bugs below need it.

## Making it sharp

The first version drew faults independently. Removing rules showed how blunt that is: without "the same epoch" no seed
of 2,000 failed. That race needs a held put, two moves and a receiver that has not heard, all at once. So one fault now
stages just that kind of thing at random: hold a request, deafen some nodes, move every shard, perhaps move it back,
release, perhaps crash everything. It found the two deepest bugs below. Some races are still too narrow for 2,000
seeds, which is why each rule also has a script.

The checker is stricter than the promises' wording in two ways, and both earned their keep. What a query has once shown
counts as acknowledged. And a line must be shown whole even if its write got no answer.

## Bugs found

| Found | Bug | Fix |
|---|---|---|
| 1 in 30,000 seeds | **A line torn by a write into an ended tenure.** A loses a shard and has not heard. B acknowledges `b=1`. A later write `a=2,b=2` goes through A, lands in its WAL and gets no answer. B has not flushed, so the next takeover reads A's WAL again, finds the write and ranks it below B's. The row shows `a=2,b=1` for good. Our first plan had this flaw: its model allowed anything of an unanswered write | A claim records where each earlier tenure's WAL ends, and replay stops there. This changed the manifest's format, minutes before it was frozen |
| 1 in tens of thousands | **A line torn by a field's drop.** After the drop was acknowledged, a line went through an owner that had not heard, and was logged under the old column ID before a crash. Replay showed it without that field | Replay cannot tell such a batch from one acknowledged before the drop. So the drop, or a rename, is acknowledged only after every owner of the table has caught up with it |
| 1 in 1,500 upgrades | **All writes stalled for up to 17 s.** A node that had spent its budget of puts on a slow store saw one fast put and concluded that puts were free. Its debt was then no longer offset by the allowed burst, and it waited out all of it | No price, no debt |
| 1 in 2,000 | **A dead process evicted its own successor, which exited.** Its join was still on its way when the restarted node joined under the same name | A join names the incarnation that it replaces |
| 1 in 2,500 single failures | **A healthy node was evicted** as unable to reach the store. A cancelled request counted as unanswered, and its watcher judged a half-second-old report two seconds later, after waiting for a partitioned node | See [failure-detection.md](failure-detection.md) |
| Once, after 50,000 seeds | **A query hid rows that never expired.** It began under a period of 7.4 s, which was then lengthened. Its scan was slow and started again shared, with the old catalog and a new reading of the clock. The next query showed the rows. Reading the clock once would have mended this seed, but not a scan that reaches an owner late which has not heard of the change; both are now scripts | A scan goes by the moment of a read of the tail that still showed its period. A busy node always has one under 0.25 s old |
| Once, 290,000 seeds later | **A query showed empty rows.** It began just before a field was dropped, loaded the schema just after, and asked an owner that had not heard. Rows that had only that field still existed there, and came back with no value | A scan also names the table's last erasure that its node knows |
| 1 in 200 | **WAL objects leaked.** A put that had been reported failed landed after its slot was deleted | Each node lists its own WAL now and then |

The random scenarios missed one that reading found: a run of drops starved every write to the database
([receiver.md](receiver.md)). They demand success only where there are no drops.

One failure was the checker's. It read a stored object's level from its first bytes, but a segment's header is at its
end, and one segment in thousands began with a byte that looked like a magic. So the check had been blind to segments
all along. It now finds headers anywhere, by the cluster's ID, and a test plants one.

## What catches the removal of each rule

`tools/sim/remove_rules.py` patches one rule out of the source, runs the staged races and 2,000 seeds, and puts it back.
The first eleven rows are the core rules of the protocols. No removal went unnoticed, but
five were caught by their scripts alone.

| Rule removed | Staged races that fail | Seeds of 2,000 that fail |
|---|---|---|
| A batch names its epoch | `a_batch_names_its_epoch` | 3 (P6: 3) |
| Put, then check | `a_write_that_lands_in_an_ended_tenure_is_not_replayed_under_a_later_one`, `the_owner_puts_and_then_checks` | 111 (node panicked: 60, P1: 35, P6: 16) |
| The check demands the same epoch | `the_check_demands_the_same_epoch` | 0 |
| The owner remembers a batch's ID | `the_owner_remembers_a_batch_id` | 5 (P6: 5) |
| IDs below the low-water mark are ignored | `the_owner_ignores_ids_below_the_low_water_mark` | 15 (P6: 15) |
| A batch resolved again gets a new ID | `a_batch_resolved_again_gets_a_new_id`, `the_check_demands_the_same_epoch` | 3 (P7: 3) |
| Only the highest epoch may answer | `only_the_highest_epoch_may_answer` | 0 |
| After a WAL may have been reached, only 504 | `a_request_that_may_have_reached_a_wal_fails_only_with_504` | 12 (503: 12) |
| Flush nothing until replay is done | `nothing_is_flushed_until_replay_is_done` | 647 (P1: 571, P6: 76) |
| Answer only if the claim is still the newest | `a_new_owner_answers_only_if_its_claim_is_still_the_newest` | 0 |
| A scan names its epoch | `a_scan_names_its_epoch` | 1 (P1: 1) |
| A claim marks where earlier WALs end | `a_write_that_lands_in_an_ended_tenure_is_not_replayed_under_a_later_one` | 0 |
| A query begins with a read of the tail | `a_node_paused_through_eviction_and_clean_up_does_no_harm` | 8 (P1: 5, a dropped line is visible: 2, P6: 1) |
| A query catches up with its data's stamp | `a_query_catches_up_with_the_stamp_of_its_data` | 85 (P4: 85) |
| The tail is read before a line is refused | `the_tail_is_read_before_a_line_is_refused` | 0 |
| The check notices a drop | `a_batch_resolved_again_gets_a_new_id` | 3 (P1: 3) |
| A lower epoch never claims over a higher | `a_lower_epoch_never_claims_over_a_higher` | 8 (P1: 5, P6: 1, no progress: 1, WAL objects are never deleted: 1) |
| A split seals the parent | `a_split_seals_the_parent` | 1 (no progress: 1) |
| The watermark covers only settled slots | `a_flush_covers_only_a_settled_prefix_of_the_wal` | 683 (P1: 561, P6: 122) |
| A WAL stays until every heir is past it | None | 436 (P1: 396, P6: 40) |
| An inherited segment stays until every heir lets go | None | 15 (no progress: 15) |
| A join must support the level | `an_old_node_cannot_join_behind_a_raise` | 1 (node panicked: 1) |

Running it more than once mattered. Two scripts silently stopped depending on their rules when the product changed. The
listing of a WAL moved ahead of the claim, so a script that held the listing no longer held a replay. And scans began to
carry the query's sequence, which tells an owner all that the epoch does; that row now removes both. A third removal,
not sealing a split's parent, was caught by nothing at first, and has had a script since.

## Retention, and deletes that retire

Retention had been left out because it depends on clocks, which is why [its bugs](retention-clock.md) were not found here.
The checker now keeps the true time of every event, and from the changes of period that may be in force works out which rows
may have expired and which must have. Expiry excuses a missing row, never an older value in its place. A rename used to count
as a drop, so a rename that lost its values would have passed; they must now show under the new name.

These rules were taken out in the same way, with 400 seeds each, at commit 8cd1747. The scripts include those of `crates/shard`.

| Rule removed | Scripts that fail | Seeds of 400 that fail |
|---|---|---|
| Expiry needs the store's clock too | 5 | 16 (P1: 12, an expired line is visible: 4) |
| Expiry never goes back before the recorded time | 5 | 9 (an expired line is visible) |
| A jump of both clocks must stand | 2 | 0 |
| The tail is read before rows are destroyed | 2 | 0 |
| A deletion is retired only after a purge | 3 | 8 (a dropped line is visible) |
| A purge waits for earlier batches | 2 | 0 |
| A snapshot is not scanned past a retirement | 1 | 0 |

## The long runs

At commit f628f8e, seeds 0 to 99,999 all passed: 12.8 million writes and 6.0 million answered queries in 615 simulated
hours, which took 21 minutes on six cores. They held 74,000 evictions, 133,000 batches overtaken in the WAL by a move or
drop, and 5,000 shared scans.
Another 25,000 seeds passed at commit 1e6eff0, after the receiver began to work in rounds and slices.

The code of 0.3.0 met 500,000 new seeds. Both failures were a query that overlapped a change to its table's rules, and paired
two things that it had learnt at different moments. Neither lost data. A fix changes what a seed does, so only the scripts show
that it works: each fails without it.

| Commit | Seeds | Failed |
|---|---|---|
| 9a522c8 | 30,000 from 1,000,000 | None |
| 0134a6b | 20,000 from 2,000,000 | 2019505: rows hidden that never expired |
| 157d0c1, with that fixed | 250,000 from 3,000,000 | None |
| 2217cc6, the same code | 100,000 from 4,000,000 | 4039553: empty rows beside a field's drop |
| 60f6842, with that fixed | 100,000 from 5,000,000 | None |

## Packing, two tiers and crowds

Random runs had packing switched off, no segment store, and more than 8 nodes in one storm of a hundred. A third of the storms ran on the owner's WAL, which no
user does. The expectation was that the paths which users run would show bugs once they were simulated. The first 13,000 seeds showed none.

That says little unless the seeds can see such a bug. So guards were taken out one at a time, under 200 seeds with the costly shapes:

| Guard taken out | Seeds that failed | With two more checks |
|---|---|---|
| A segment store is chosen only once every member offers it | At least 2 | Not run again |
| Keys are freed only once every member has promised | 0 | 1 |
| Keys stay for a member that was lost | 0 | 5 |
| A node that is no member looks for the pack | 0 | 0 |
| A member believes no key that it has promised to do without | 0 | Not run again |

Clients' histories did not show the first two of packing's guards, probably because a read of the tail also searches for holes in the log. The two checks look at the
catalog instead: no key is freed ahead of a node that takes itself for a member, and a read of the tail reaches every entry that any node has applied. The last two guards matter only
if a node's own put lands on a freed key while it still waits for the answer, a window that 200 seeds did not hit. So each of those five, and a sixth of the pairing, is now
a marked rule with a staged race.

Two things make freed keys rare in a storm. The first pack frees none, and nor does any that begins before an eviction. So half the storms that pack have few other faults, and
all have one that drains a node and stalls it as it starts again, which loses no member.

A last check, that the main bucket empties, did find [a bug](bugs/writes-forgotten_ancestor_keeps_its_segments.md). As first written it also failed for garbage that
rightly waits for its shard's next takeover. So it now deletes whatever stays there, and demands that no query misses it. The leak has a staged race.

## The last long run with the owner's WAL

`windlass-sim --count 160000` on commit 5ea59a3, run in parts: **no seed lost a write, applied one twice or gave a wrong answer**. That is
23 million writes and 11 million answered queries in 1,400 simulated hours. It takes about four hours of CPU.

Two seeds failed, 93272 and 140328, with the same error. In the first, splits of a shard on its owner's WAL follow one another, and a write waits for 4 s and gets a clean 503. That breaks P7. That path has since been deleted.
