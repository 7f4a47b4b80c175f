# The check of 0.9.0's promises

A tester who wrote none of the product listed what the README, [the guarantees](../docs/start/guarantees.md) and the manual promise. It recorded what clients sent to the
unchanged programs and got back while those failed under load, and checked each record. The scripts are in [experiments/promises](../experiments/promises/README.md), and share no code with `tools/check`.

**On the release build of b4957df6, no record broke a promise.** No run on any commit lost a value or gave a wrong answer. One run on an earlier commit [hung](#what-was-seen), and the cause is not known. [Much was not checked](#not-checked).

## What is recorded

Every request is recorded with its answer and the times between which it ran. The cluster has 10 nodes and 3 store processes in three zones, on one machine, with its disks in memory.

- **A ledger.** Eight clients overwrite the same rows by lines, gzip, Arrow, Parquet, Flight and `COPY`, and add a column every 2 s. Others delete, read, follow the feed and restore. `windlass subscribe` saves mosquitto's messages. Each value names its write.
- **Bulk.** Three tables of 16,000 devices take a load that rises and falls tenfold, with overwrites and deletes. The partition's tag is set anew every 8 to 25 s. DuckDB answers the same queries over the recorded batches.
- **Stories.** Four clients each undelete, erase for good, shorten a retention under a rollup, and restore, in a database that an exact model follows.
- **Awkward rows,** whose keys and values lie at the edges of the dense form, and **a flood** on connections that stay open.
- **Fleet queries.** 33 shapes of window, join, percentile and set operation run in parts and on other nodes, in each of three orders, on 4 nodes.

There are 20 kinds of fault. An owner, the coordinator, a store process or a zone is killed, paused or cut off for 0.5 to 8 s. An owner is also stopped, or cut off one way, from the store only, or from its peers only.
An owner, all nodes or a store process come back with empty disks. The subscriber is killed, and so is everything at once. Each run ends with all processes killed, all nodes wiped, everything read again, and `verify`.

To make minutes as eventful as hours, shards split above 30,000 points a second, surveys come every second and flushes every 10 s.

**The checker is itself checked.** `plant.py` plants 21 faults in a sound record, one at a time, such as a lost value, an older one that wins, a flipped bit and a skipped row of the feed. It names each, and passes a sound history with a late write.

## The promises

| Promise | How it is judged | Verdict |
|---|---|---|
| P1. An acknowledged point survives, and every later query has it | Each cell of the ledger is a register. Bulk answers equal DuckDB's | Holds |
| P2. One order of the catalog | All nodes' digests agree at each entry that was sampled | Holds |
| P3. No node gets a record that it cannot read | No process ends by itself in a roll, the raise, the lowering or the way back | Holds, but see the refusals below |
| P4. A query's catalog is as new as its data | `SELECT *` has each acknowledged value of a new column | Holds |
| P5. A write succeeds durably or fails cleanly | No value of a 503 ever shows. One of a 504 shows late or never | Holds |
| P6. The later write wins, also over a 504 | The register's order | Holds |
| P7. A roll, the raise, the lowering and the way back fail no request | Clients probe `/ready` twice a second, and no write, delete, query or feed may fail | Holds given cores; see below |
| P8. A restore shows a state that the cluster had | A copy has all that was acknowledged a second before its time, or before its newest write was sent, and nothing later | Holds for restores. Standby sites were not run |
| P9. The feed never skips, and keeps each series' order | Consumers that keep up, lag by 40 s, or read only at the end. `Caught-Up` must be true. Cursors cross the roll both ways | Holds |
| A write takes effect once, and what was shown stays | The register, over all queries | Holds |
| A query gives the whole answer or fails | The bulk and fleet queries | Holds |
| What was deleted stays gone, and a final erasure reaches restores | The ledger and the stories | Holds |
| An undelete puts rows beneath later writes | The stories | Holds |
| A rollup equals its raw rows, and outlasts their retention | The stories and the bulk | Holds |
| Each way in gives the same values as lines do | The ledger, the bulk and the awkward rows, bit for bit | Holds |
| `subscribe` loses no message of QoS 1 | Each that the broker took is there at the end | Holds for lines |
| The store loses nothing with one disk empty, or when all its processes are killed | As P1, and `verify` | Holds |
| All serve again after a fault, and nothing panics | Each process is ready again, the last reads succeed, and the logs are searched | Holds, but for one hang |

## The runs

Each ran once on b4957df6, on a 32-core machine that other work kept full. Faults include the closing one, and shards are all that were seen.

| Flags of `drive.py` | Faults | Shards | Values compared: queries; restores; feed | Bulk rows; answers | Answers in stories |
|---|---|---|---|---|---|
| `--seconds 150 --query-nodes 1 --seed 21` | 24 | 54 | 1,372,465; 115,595; 110,849 | 6.0 million; 454 | 1,156 |
| `--old 0.8.1 --rows 6000 --seed 22` | 1 | 43 | 1,941,647; 110,135; 147,326 | 2.7 million; 261 | 1,256 |
| `--old 0.8.1 --again --seconds 18 --rows 4000 --seed 23` | 12 | 190 | 3,732,595; 414,704; 251,671 | 4.3 million; 458 | 2,162 |
| `--seconds 60 --nodes 9 --feed-after 30 --seed 25`, with 400 MiB a node and no undo window | 12 | 36 | 640,918; none; 35,805 | 3.2 million; 242 | 570 |
| `--seconds 30 --nodes 3 --flood 2 --rows 10000 --seed 26` | 7 | 6 | 357,980; 5,774; 32,931 | 1.0 million; 73 | 369 |

- **The two rolls** failed none of 28,009 and 32,518 requests. The second figure leaves out those within 10 s after a fault. After its second upgrade, restores into the first finalized stretch worked again, and were right.
- **`fleet.py --seconds 25 --seed 24`** got 122 answers, and all were DuckDB's. Five more queries failed while nodes were struck. Other nodes ran at least 598 parts.
- **The flood** was seen to reach only two event loops. On 9e40b552, with idle cores, its three nodes reached 12 between them, and that record was sound too.
- **Seven bulk answers** overlapped a change of their rows, and were not judged.

Twelve earlier records of `drive.py` were checked, on 19f136e5, 9e40b552 and 3f41b11f. One had S3's latency and a cache of 20 MiB. What they showed is below.

### The Brightwater mix through a roll

```sh
windlass-load run --scale 1 --nodes 10 --binary 0.8.1/windlass --roll --upgrade-to 0.9.0/windlass \
  --warm-up 5s --duration 105s --history-interval 20m --audit-every 40
```

The upgrade was finalized 5 s after the last restart, with about 10 s of load left. The store stayed on 0.8.1. The tool's own checks judged the answers.

| Build | Requests | Failed | Wrong | Points audited | Slowest write |
|---|---|---|---|---|---|
| b4957df6 | 177,794 | 0 | 0 | 61 million | 0.33 s |
| 58071904, for 85 s, with the raise in the last seconds | 143,701 | 0 | 0 | 9 million | 5.4 s |

Both missed the tool's five gates for latency, on a machine that was shared. The 5.4 s is over the promised 5, in a run whose load tool was itself up to 4.3 s late.

## What was seen

**One hang, which did not repeat** (19f136e5). The nodes had rolled to 0.9.0, with the level at 94 and the store still on 0.8.1. The machine had five times more work than cores.
Two self-joins of about two million rows began just after a change of order and a change of the store's leader. Within a minute, scans of three databases, two restores, an undelete, the packing of reels on four nodes
and two takeovers had stopped. They stayed so until the run was ended, about two minutes later. Writes took 10 ms meanwhile, and the logs named no cause. The cluster was not examined alive, and that record was not checked.
Seven minutes with more joins and short pauses did not bring it back. Lanes to the store are [now renewed](../crates/blob/src/s3/lane.rs) when nobody polls their requests, which fits the signs but is a guess. The checker now fails a write or a query that takes over 100 s.

**Requests failed in three rolls that were starved.** The cluster and its clients then had a share of about two cores. Writes took 0.3 to 2.7 s at the median, and tasks of 3 ms held their thread for over 100 ms.
P7 asks for room, so these prove nothing either way. The last of them passed with the same seed once it had cores. No value was lost or wrong in any.

**One roll stopped because a node got a SIGTERM that the scripts had not sent** (3f41b11f). The sender is unknown. Process IDs were then reused about once a minute, so another test's signal to a stale one is likely. The record up to there is sound.

**After going back,** 0.8.1 answers 409 for a restore or an undelete into the finalized stretch, as the manual says. Its message names a feature level, and not the remedy.

## Not checked

- Standby sites, backups, repair, damaged objects, forks, two tiers, MinIO and S3.
- Tokens, rights, limits, TLS, the access log and sign-on.
- Drops and renames, `--has-tag`, InfluxQL, views, edits of tables without time, binary `COPY`, loads of over 8 MiB, JSON and Sparkplug.
- The 5 seconds for a write, the bound on memory, that only the guilty are evicted, and how soon the others serve during a fault. The machine was too crowded to judge times.
- Loss of power, a full disk, an old copy of a disk, wrong clocks, and separate machines.
- The roll's judge, which was off. Its holds were ended by the script.
- A lowering with a bucket that a final retention has divided, and a takeover of a shard that still lists an old WAL. Every bucket here began at 0.8.1 or later.
- Loads that fill a node. The bulk stayed under a million points a second.
