# Bugs found by the history checker and the load tool

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| A node restarted on another cluster's bucket joined that cluster. On an empty bucket it founded a new one. | `wrong-bucket`, first run: within 150 ms the node answered "database not found" for acknowledged points, and acknowledged writes that its own cluster never saw. | The cluster's ID was compared only with what the running process had read, and a new process has read nothing. | A node keeps the ID in its folder, or is given `--cluster-id`. |
| A query with a token that had just been revoked got 403, not 401, about one time in thirty. | The model check of revocation, on a node other than the one that revoked. | The node accepted the token from its old catalog, and after reading the tail reported it as lacking a permission. | A token that is gone gets 401. |
| The same, one time in fifty, after that fix. | The same check, during a partition. | The fix read the tail a second time to learn why it had refused, and fell back to 403 when that read failed. | The status follows from the first read. |
| With `accept_partial=false`, a 400 blamed a valid line and not the bad one. | Once in an hour of random faults, on a node that woke from 90 s of pause. The rule that 400 lists exactly the bad lines. | The node did not know the table, so the bad line's type seemed to come first. A clash between two lines of one request was refused without reading the tail. | Read the tail before that refusal too. |
| A write with a scoped token could take 9 s, against the limit of 5. | By reading, in the hunt below. No recorded request had carried such a token. Once half did, eleven one-minute partitions from the store gave 95 late answers, 89 of them acknowledgements, the slowest after 5.8 s. | The token's read of the tail had 4 s, and the write then had 4 s of its own. | One deadline, counted from the request's arrival. |
| A log that could not be written stopped the whole process. | By reading, then `blocked-store-log`: a store process stood in `pipe_write` for as long as the pipe was full, and the cluster with it. | Lines were written on the request threads. | A bounded queue and a thread of its own. |
| One paused store process cost 7.6 s of service, and a healthy node its place. | The rule on bystanders, once in about 300 random faults: `pause-store` came 3 s after `pause-all-stores`. | The first outage had doubled the time that a node gives an endpoint to answer a probe, and that outlived the outage. A node whose requests were all at the paused process heard nothing, and was evicted as cut off. | The time is cut to 1 s whenever another endpoint answers promptly. |
| A store process exited when its disk was full to the last byte. A node that started with its clock ahead destroyed live rows. | Both were documented limits, and no fault covered them. | | Both are fixed, and `all-disks-full` and `wrong-clock` now do. |

## Found in other ways

The simulation's are [listed apart](simulation.md#bugs-found).

| Bug | Found by, or recorded in |
|---|---|
| Wrong clocks hid, destroyed or brought back rows | [Reading for every use of a clock](retention-clock.md), with a test for each suspicion |
| A node on a restored copy served beside the original | [Rehearsing a restore](restored-copies.md) |
| A store with full disks could not delete, and a follower outran its look at the free space | [The store's tests on small file systems](store-disks.md) |
| A store layout with too many processes overflowed a sum | Fuzzing |
| A finished read of the log kept its requests past the end, and with them every connection to the store. The next read failed after 20 s | Commit 7ae20b0 |
| A file with CR line ends that began with a comment was acknowledged, and nothing was saved | Commit 26ef5f2 |
| `sum(f * 0.001)` overflowed where the unpushed sum did not | [The entry on push-down](push-down.md) |

## The answer that took 5.22 s

In the first full hour, one write of 398,000 got its clean 503 after 5.22 s. That was 1.4 s after a one-minute partition
from the store had healed, and all five nodes fired their 4 s deadlines up to a second late together. The guess at the
time was that catching up shares the request threads.

Reading the write path for waits outside the deadline found the two bugs above, but neither fits. That write carried the
operator's token. A log write held up behind the store's syncs would fit, and was the favourite, but no thread was ever
seen in one.

So the checker learnt to record stalls: a thread and a task that only sleep, and a probe of each process that looks its
threads up in `/proc` when it is slow. Eleven such partitions in a row were then run on 0.2.0, on a machine with about seven times
as many runnable threads as cores.

| Observation | Figure |
|---|---|
| Healings followed by a stall of over 250 ms | 8 of 11, all within 2 s; none in the minute before any of them |
| The longest stalls | 1.2 s in a node, 1.45 s in a store process, 1.2 s in the checker's own tasks |
| The stalled threads that were sampled | Runnable, some with the stack of the wait from which they had been woken |
| A 503 that came late again | One, after 5.50 s |
| CPU of the whole run, from `perf` on a later build | 0.5 cores in the outage, 2 in the second after it, then 1 |

The nodes were not busy or blocked: they were not scheduled. Linux shares cores between sessions first, and all nine
processes of a run are one session. On a crowded machine, the burst after an outage is more than that session's share, so its
threads queue together, and requests that were about to reach their deadline are answered late. This is the likeliest cause of
the first case too, but it cannot be proved, as that run recorded no stalls.

The rule was not changed, and a stall excuses nothing. Long runs now get cores of their own. The checker no longer adds to the
delay: the mix, and the saving and judging of the history, have moved off the threads of the recorded clients.

## Mistakes in the tools

| Mistake | How it showed | Fix |
|---|---|---|
| The recovery benchmark counted four errors at "healthy" nodes. | All four were at the victim. A request that began in one trial kept that trial's victim when the next began in the same millisecond. | A second of calm between trials. |
| The upgrade stories reported that an old node "ended by itself". | The exit was the one that the story demands, and the general rule against exits then counted it. | The story checks the exit and its message, and starts the new binary before the general rule looks. |
| The first hour of random faults ended with one "wrong answer" of the mix. | Two one-minute store outages came 2 s apart. One request's back-off skipped the gap, and it gave up after 120 s, which counted as wrong. No data was involved. | Leaving outages out of the 120 s was tried and taken back, since it loosened the limit. The limit now stands, and the checker starts a fault only when the oldest open request can outlast it by 30 s. That delays only a second long outage, by about 5 s, and adds the demand that a backlog is served within 45 s. |
