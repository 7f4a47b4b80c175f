# Restoring the checks that 0.8.0 had loosened

A reader of the commits between 0.6.0 and 0.8.0 listed tests that had been made weaker, mostly after a failing run. This is what was done about each, and what it showed.

## The history checker

| It used to | Now |
|---|---|
| Judge a restore's time only in calm | Amid faults too. The exceptions are wrong clocks, since the promise goes by the nodes', and faults beside a node of 0.8.0, which has the bug |
| Count a failed restore, and go on | A failure in calm is a violation. A 4xx is excused for a time before a full disk or wrong clocks, and a restore's 409 for an unknown state for a time amid a fault |
| Excuse every 500 of a feed after any damage | Only one that names an object while that is spoiled, by the same function as for queries |
| Excuse a 410 once a lowering was ordered | It is held back, and is a violation if the lowering is abandoned |
| Drop a consumer's cursor in silence when the level fell | The consumer keeps it. After the next raise it must get 410, or every row. Nobody had listed this one |
| Prove homes by a plan anywhere in the log | After each raise, the owners of shards must be the writers of streams. The first form, "writers own shards", holds without homes too |
| Send no undelete and no final delete | Both are rounds of the workload |

## The simulation

About 50 staged races ran at level 81, since homes would move the stream that a script wants at one node. A field of the cluster's settings, which no flag reaches, now
keeps the steward from choosing homes. At level 94, 48 of them needed nothing. Of the others:

- `no_generation_ends_below_the_floor` noticed its missing rule in only 3 of 5 schedules. Packing a reel makes a trim half a second longer, so a second sealer joined, which knew the true end
  and won the race. The first sealer is now let go alone, and it notices in 40 of 40.
- `an_ancestor_is_not_forgotten_before_its_segments_are_deleted` waited for segments that the past keeps for a day. It runs with windows of 0 and 300 s.

A wrong guess on the way: with the window set to 0 the second still hung, and the janitor was blamed, for passing over marks of 0 bytes. It does not. The test had set
`shards.undo_window`, which a node overwrites with `cluster.undo_window`. The random restorer made the same mistake, so its window of 8 s had never been simulated. It is now.

## Tests that failed by chance

| Cause | Change |
|---|---|
| Four schemes of ports, which saw nothing of each other | The clients' and the console's tests each run in a network namespace of their own. Sharing one scheme would have taken it in three languages |
| A cluster that did not start was tried five times | It fails the test |
| A bare client of three store processes gives up after 180 ms | Two more tests use one client for each process |
| Two scripts had to write an amount within a time | They write for that time, and on until the amount is reached. The pace is bound by the old limit, or by the pace without exports on a slower machine |
| Two scripts used answers of their set-up without a look at the status | They look. One took a second snapshot unchecked, and used the error's text as its name |
| The names of failed scripts were lost where the output was cut | A run ends with them, and keeps each script's output |

## The second reading

A reader who wrote none of it compared every test that had changed since 0.8.0 with its old form, those that the fixes replaced included. It ran nothing. All were as strict or stricter, but for these:

| Finding | What was done |
|---|---|
| The two scripts of exports had lost their only bound on the pace | Bound as above |
| The snapshot's script retried its set-up, though nobody knows why that had failed | One attempt again, with the status in the message |
| The checker excused any 4xx amid a fault, any failure before an abandoned lowering, and a delete that offered no undo | Narrowed as it advised |
| The test of loading had lost its string of several lines without a heading | Passed to its author |
| The simulation lets a feed deliver a dropped field if a rename *may* have come first. The old rule gave a false alarm with seed 94000000114 | Left. Recording the dropped column's ID would make it exact |
| The gate's roll at level 94 has no faults | Left: 0.8.0's own bugs would fail it by chance. The release check has that roll amid faults |

Not done: simulations that lower the level beside restores and feeds; recording a migrated shard before its node is ready; showing that nine ported scripts fail without their fixes;
and forcing the moment in `disks/cordon_fills_a_full_disk_to_its_last_byte` and `erasing/order_starves_under_old_coordinator`.

## The release check of 0.8.0

It ran on six cores with its lanes side by side, and was stopped after 80 minutes. `seeds`, `long_models`, `superset`, `faults`, `sites` and 11 upgrade stories passed. No lowering story and no script was reached.

In `cluster_on_minio`, the short history check took 50 s to recover, with queries of 10 s and more. The same test took 48 s in a gate at a load of 88 on 24 cores, while nodes refused writes for memory.
It passes on an idle machine. That starved cores are the cause is an inference.
