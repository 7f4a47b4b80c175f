# Moving shards under load

**Problem.** Two runs on separate machines failed requests only when shards moved. In [the utility mix](utility-mix-on-separate-machines.md) a roll got two steps deep beside one starved machine, and 561,000 attempts failed.
On [150 machines](roll-on-150-machines.md) a zone's return failed 28,222, since its homes got all their shards back while they were cold.

[Following first](follow-first.md) has since replaced the waves and the timers that forced a move.

## Why a move took 10 to 30 s

A move is a flush, a commit and a replay of what came meanwhile. This is from the code and those runs' logs; the parts were not timed apart.

| It waited for | Now |
|---|---|
| Up to a minute of rows to be encoded, at a low priority and in one queue with scans and merges | A pool of its own at the priority of requests, on half of the cores. A node of one core keeps the low priority |
| Each segment of 16 MiB to be stored before the next. The slow flush wrote 4 to 7 MB a second beside idle cores, which a full link explains better than its priority does | Four are stored at once |
| The slowest owner of its wave, while the others' rows piled up again | Each owner's moves are committed by themselves |
| A second try, since one outdated move voided the wave | The valid ones are committed |

The encoding remains: some seconds for a home of 5 million points a second. So the roll must wait for it in any case.

| Not built | Why |
|---|---|
| A drain to an heir with no flush | It would be instant. But the loaded stand-in would flush those rows ten seconds later, in place of the node that is emptying |
| The returning home follows its shards first | It would fetch a minute of rows at the time when it is coldest |
| A shard that is still replaying goes home unflushed | That pays only if the stand-in is far slower than the home, which no report says |

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a roll knows that shards are home | `shards_due_home` in `/api/cluster`, from a member of the highest level. A roll from or to 0.8.1 has one between any two steps | Comparing each node's count of shards, which 0.8.1 has too. A split or a new home would make it wait in vain |
| When it waits | Just before the next restart, so the judge's windows count towards it. It goes on after 40 s without progress | When turning back: the bad release may be the reason |
| The size of a wave | A quarter of a node, by points or by what the shards cost their stand-in, in four waves at most. A light load is one wave | A fixed count of shards would slow every idle roll |
| When the next goes | After a report, at least 4 s later, that is neither full nor slow; or after 30 s | Never, to a home that stays troubled: no heir is started and nothing is tidied while a shard is away |
| How many stand in for a failed home | Three, if there are more than 3 homes. Each logs for itself, 0.7 s after the seal | By its load. That was built first, but a judge plans the failover, and only the steward knows loads |
| And for one that drains | One, as before | Those steps of the roll had failed nothing |
| Stolen time | From `/proc/stat`. It counts after three surveys, as waiting for a core does | The time that the loop sleeps. It cannot tell a starved machine from a busy one, which a drain needs to know |
| Queues | A fifth of a home's verdicts report one, in each of 3 s, while under a tenth of the usual home's do | Regardless of the others: a slow store would mark every home as choked for minutes |
| Passing over a troubled member | Only while most are sound | Always: the one sound member would get everything |

A member whose shards had just changed was excused for slow slots, whatever those shards were. On twelve machines, about 150 quiet shards were moved within 20 s, while two homes stayed slow for over a minute.
That the one caused the other is an inference, which the model bears out. Now only a twentieth of its work excuses a member.

While a home was away, nobody used to be relieved by a move. Now a full member is, once it has had its shards for 4 s.

The steward used to put off the cut of a heavy piece up to three times, until a flush was prompt. That had no test, had once delayed relief by 40 s, and is deleted.

## What each change gains

The tests in `crates/cluster/src/placement/tests` replay each rule against a model of a cluster. No change was timed by itself on real machines. The two journals above have the runs with all of them.

On one crowded machine, 24 nodes with 6 homes took 450,000 points a second, and a third of them were paused for 20 s. Nine members shared two homes' 30 shards, and seven of them wrote a stream after a second.
All were home a second after the waking. The 93 attempts that failed had been sent to the paused nodes. That was one run.

**The step on small nodes needed nothing.** It had saved 84% against 0.8.1's 95%, with a build without a profile on a crowded host. On an idle one, both saved all of it, in two runs each. Those were before these changes.

**Left open.** A home whose link is full is relieved only after a flush, which needs that link: 41 s in one run. A starved machine gets its shards back if no spare can take its place.
One that is so slow that it gets hardly anything through looks light, and is taken for far from the store: one was relieved only after 25 s. Machines that are only starved can be sidelined as lossy, several at once.
The price of a move leaves out its cold cache, so evening out the load can still move a large shard with many scans. Forbidding that would also keep such shards from a new node.
