# The release check of 0.9.0

`.ci/run release` had never passed whole on a commit of 0.8 or 0.9, and took well over an hour.

## The run on b4957df6

**It did not pass:** four steps of thirteen failed, in 33 minutes. Other work shared its cores for part of the time.

| Step | Verdict |
|---|---|
| `known_faults` | **Failed** in 1,165 s |
| `seeds` | **Failed** in 549 s |
| `faults` | Passed in 1,098 s |
| `upgrades` | Passed in 1,517 s |
| `zones` | Passed in 59 s |
| `sites` | Passed in 189 s |
| `rehearsals` | Passed in 1,297 s |
| `superset` | Passed in 50 s |
| `controls` | Passed in 1,650 s |
| `bugs` | **Failed** in 784 s: 1 script of 522 |
| `heavy_bugs` | Passed in 721 s |
| `cluster_on_minio` | **Failed** in 577 s: 1 test of 151 |
| `long_models` | Passed earlier, on the same models |

**`known_faults`** broke P9 three times within 0.3 s, and nothing else. After `lost-objects`, lagging consumers got 500 with the name of a slot that had been put back 2.5 s before, on a stream that had been taken over 1.5 s before.
A slot reaches the feed only in its writer's next round, which comes every 5 s, while the judge demands it as soon as all nodes serve. No row was skipped, and no later request failed so.
A judge that allowed that slot's name for 10 more seconds was built, and found no violation in the same history. It was rejected, since it loosens the check of this very seed. The fix belongs in the product: a feed that meets a gap
could look for the slot at once, as a restore does. That was not built, and the fault is a known issue.

**`bugs`** had one failure: in `strain/names_of_several_databases_pass_memory`, a node of 320 MiB reached 417 MiB, where 400 are allowed. Earlier runs had peaks of 234 to 281 MiB. The cause is not known.

**`cluster_on_minio`** failed in the set-up of `the_backup_of_every_release_restores_whole`. The test kills a node and empties its bucket, and `restore` then rightly refused a bucket with one entry of the log.
Probably MinIO ended that node's last put after the listing. That was not confirmed, and the test is unchanged.

**`seeds`** passed each rule's race and the 2,000 fixed seeds, and then failed the fresh seeds 94632679213 and 94632679283. In both a write took effect just after its 504, behind a later write to another time of its series.
The guarantees allow that, and the feed gave the order of effect. The judge was wrong to demand the order of sending for lines that share no point. It still does for those that share one, or a request, and for acknowledged lines.
With that judge, run by hand, the 729 seeds from 94632678884 pass, which include the step's 400, and so do the 400 from 95617553652. The step's recorded verdict stays a failure.

## The earlier runs

Before the last code was in, its steps were run by hand, on debug builds and beside
other work. The machine's load was 60 to 170 on 32 cores.

| Where | What | Outcome |
|---|---|---|
| Two scripts | A query just after a bulk load got 503 | [A bug](bugs/scans-query_is_broken_off_though_no_rows_come.md), fixed |
| `upgrade/wrong_owner_passes_soak` | A wrong release was not held | [A bug](bugs/upgrade-judge_spins_on_the_feed_behind_a_proxy.md), fixed |
| `seeds` | Seed 95076333037: an old node read the past's catalog above its level | [A bug](bugs/past-lowering_leaves_anchors_above_its_level.md) |
| `strain/scan_of_an_earlier_format_passes_memory` | A peak of 408 MiB, where 400 are allowed | Fixed with the memory of merges and old indexes |
| `strain/node_smaller_than_its_coordinator_passes_memory` | This open bug did not show | It is no longer open |
| `lower-amid-faults`, seed 590384119 | A lowering was never ordered | The story was outdated; see below |
| `cluster_on_minio` | A node refused a restored bucket | The test was outdated; see below |

The three scripts that were suspected most held, though they were starved. So did 517 controls of outages and other bugs, and 184 of the 976 others; the rest were not reached. Nor were the rules under 40 schedules
and the 2,000 fixed seeds. Seed 94000000044 passes, but no longer meets a refused restore, so the simulation's excuse for a cut that was held up on its way is still not exercised.

## Telling starvation from a bug

| Run | Starved | With a fair share of cores |
|---|---|---|
| `known_faults` | 5 late recoveries and 54 late answers, and no breach of another promise. Every node logged slow queries, 1,100 to 7,500 a minute in all | On six cores, none in 15 minutes. Then builds took the cores again, late answers and failed writes followed, and it was stopped. It has no fair whole run |
| `lower`, `lower-amid-faults`, `race` | 504 and 503 from ready nodes, with slow queries on all nodes. A thread queued for 1.7 s | Passed |
| `judged`, seed 413066584 | Rejected for latency. It compared a debug build with a release build of 0.8.1, which was a mistake | Passed against a debug build, and so did a fresh seed |
| `history/exports_broken_off_too_slowly` | A write took 4 s, with 14 scripts on about 4 cores | 0.4 s |
| `strain/names_of_several_databases_pass_memory` | 43 of 60 writes got 503, while its tasks had a tenth of a core. A change to its code was suspected | None did |

That starvation was the cause is an inference from those logs. One wrong guess: the 503 of the two scripts looked like starvation too. It took 6 s, far less than any time-out on its path, and the node's log
named the rule. Scripts deleted their processes' logs, so one that fails now keeps them.

## Tests that were changed

- **The stories that lower the level have a narrower workload.** They give no `retain --now` under a rollup while the level is raised. After one, 0.9.0 refuses a lowering for about 65 s, and the stories discarded
  the command's error. Waiting out that refusal was built first, and failed in its first use: the lowering then waited for earlier deletes' undo window, as the manual says, and a story allows five minutes.
  The stories still give that order at level 94, and `faults` and the other stories do at 109. `upgrade/lowering_under_a_final_retention_changes_figures` covers it before a lowering, without faults.
- **`an_emptied_bucket_is_refused_until_a_live_backup_is_restored_into_it`.** On MinIO its empty bucket has another address, which a node with a used folder now refuses. There the test demands that refusal, and takes the manual's step.
- **`an_unread_scan_keeps_a_flushed_memtable_only_while_writes_can_spare_the_memory`** changed with its fix.
- **`strain/median_by_several_tags_crawls`** flushes after its load. Even after the fix, a load that leaves no room for rows has the next slow query broken off, which hit its set-up once more.
- **The step `seeds` may take 40 minutes, not 30,** since it now has only idle time.

## The lanes

One run of each. Times on a crowded machine are too long, and CPU times may be too.

| Step | Seconds | CPU seconds |
|---|---|---|
| `known_faults`, starved | 2,189 | 7,445 |
| `zones`; `sites` | 49; 183 | 100; 231 |
| `lower-amid-faults`; `lower` | 386; 250 | 1,654; 857 |
| `roll`; `stale`; `same-level` | 233; 149; 143 | 323; 138; 169 |
| `there-and-back`; `judged`; `rotate`; `race` | 91; 73; 49; 44 | 105; 119; 42; 62 |
| 511 scripts of outages and other bugs, in all | 8,500 | 2,100 |
| Their controls, in all | 6,200 | 1,650 |
| `heavy_bugs`, four at once | 848 | 1,004 |
| 400 fresh seeds | | 432 |
| `long_models`, two at once | 1,202 | 1,153 |
| `cluster_on_minio` | 686 | 838 |
| `superset` | 66 | 51 |

By these the whole is about 40,000 CPU seconds, or 21 minutes of 32 full cores, and the timed steps need room to spare. So all lanes run at once, for an estimated 33 minutes after the build.

| Option | Verdict |
|---|---|
| Stages, as before: timed steps, then scripts | An estimated 53 minutes |
| Six cores for each run of faults, and eight for all scripts | Tried with `known_faults`. It kept over four busy, and in `fault-in-overload` its nodes queued for a core and a write took 5.7 s |
| Eight for each, then the scripts on those, and four for the controls throughout | Chosen. Scripts use a quarter of a core each, and the controls held while they were starved |
| Scripts at idle priority on the timed lanes' cores | Not tried. They make namespaces and mounts, whose locks a timed step needs too |
| Seeds and the faulty build of `rehearsals` at idle priority on all cores | Chosen. They only compute. `nice` alone does nothing between sessions where the kernel groups by session |
| Four cores for every story | `lower` kept 3.4 of them busy, so those on 12 nodes get six |
| `bugs` without the scripts of `worst_bugs` | Chosen, since a release must pass the gate too |

A verdict is recorded under a hash of the step's files. `docs/alerts.yml` counts, since a test includes it. Two lanes would have installed into one Python at once, so each list is installed once.

## The gate

It is unchanged. Its build of 0.8.1 took 2,900 CPU seconds, and rebuilds DataFusion: the MQTT client turns on a feature of `fixedbitset` that 0.8.1 lacks. That ends once 0.9.0 is the previous release.
Building it beside the first stage would share nothing, and gain an estimated minute or two. More scripts at once has [failed before](shorter-gate.md).
