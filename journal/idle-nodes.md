# What an idle node spends

## The problem

Brightwater on 150 processes took 2.5 cores in its nodes, against 1.5 on six. With a two-hundredth of the load the 150 still took 0.55, at 29 wake-ups for each node and second.
Each of those begins with cold caches and costs about 120 µs. These are shares of that idle cluster's samples, in a build without a profile:

| Where | % | Cause |
|---|---|---|
| Sleeping, waking and timers | 21 | See below |
| Answering the load tool's `/metrics` and `/ready` | 20 | Once a second each. It counts in the benchmark, and seldom in use |
| Probes | 15 | Two and a half a second, each way |
| Reading `/proc` and the control groups | 11 | Most files were opened anew, and read in steps of 32 bytes and more |
| Going through all members | 9 | To find the judges twice a second, the judge of a release, and who has come on duty |

A trace of one node showed that half of its wake-ups did nothing. Tokio keeps a timer that is over 64 ms away in a slot of 64 ms, wakes at the start of that slot to sort it, and wakes again when it is due.
The routine checks share a beat of 256 ms, but that began a millisecond after the runtime's clock did. So each beat took two wake-ups, 1 ms apart.

## What was changed

| Change | Condition that it rests on |
|---|---|
| The beat counts from just before the runtime is built | If building takes over a millisecond, a beat takes two wake-ups as before |
| A held probe is answered on a half-beat: after 384 ms, not 400 | It is never held for longer than was asked. A simulation is not affected |
| Judges, the seat of a release's judge and those on duty are found again only when the topology has changed | All depend only on members, levels, marks and holds |
| Three files of `/proc` stay open, and a file is read in one call | |
| An empty disk cache wakes no thread, and huge pages are switched only when that changes something | |

These are from one pair each, side by side on 8 cores while builds ran on the others. So only the counts are firm. The new build also had [the stacks of recent blocks](recent-blocks.md) and a first
version of the credit for each sender and home, and was being profiled while idle.

| 150 nodes | Before | After |
|---|---|---|
| Idle: wake-ups a second; cores of the nodes | 4,216; 0.56 | 3,097; 0.48 |
| Brightwater: the same | 13,468; 2.61 | 12,386; 2.56 |

That is 2 to 3% of the cluster under the mix, where 20% was wanted. Two timers of a second each are still off the beat.

## What stands in the way

- Waking a thread on an idle core is 7% of the nodes' samples under the mix and 9% when idle, all in the interrupt to that core. Only fewer messages help.
- A probe could be held for two beats and need no wake-up of its own. That would take 112 ms from the 800 that a slow member has, and was not tried.
- Lookups in the catalog allocate their keys, and a database is found by name eight times for each write. Together that is about 1.5% under the mix, and was left.
