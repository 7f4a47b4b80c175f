# Judging a release during a roll

Release 0.4.0's roll asked only `/ready`. It carried a release that failed 40% of queries to every node and exited 0, and
the way back refused to start while a crashed node was down.

## Where the figures come from

| Source | Sees | Misses |
|---|---|---|
| Each node's `/metrics` | Real traffic and CPU, in every release since 0.3.0 | An idle node, wrong answers, and whatever fails in front of the counters. Its latency buckets double |
| Test requests from outside | The same work at every node, so a fair comparison, and the answers | Real traffic |
| Test rows written to a database of the judge's own | The whole write path | Not built: a roll would create and drop a database, which limits, backups and the audit trail all notice |

The roll uses the first two. Test requests are a fixed 40 rounds a window, pooled over the restarted nodes and over the others, so their cost does not grow with the
cluster. They are taken out of the nodes' own histograms again. Otherwise a canary, which gets half of all test queries, would look slow
beside nodes whose clients ask only cheap things.

The first test writes went to `/api/v3/write_lp`, which refuses an empty body. Twenty rolls of three nodes passed all the same, since every node refused about as many. Among 150
the canary got half of them, had "40 of 41 writes refused", and was turned back. Test requests are now taken out of the counts as well, and go to `/write`, which accepts an empty one.

## What a node is compared with

The other nodes alone are not enough. Old nodes prefer the newest as their relay, and any node may own the shard that a query needs, so a bad
canary harms the others as much as itself. Its own past alone is not enough either, since load and machines change. So there are two rules:

- The restarted nodes are bad if they are worse than the others **and** than before.
- The others are bad if they are much worse than before. The past is first scaled by the growth in requests, and by the growth in the
  time that `/health` takes at nodes that were not restarted. That time says how crowded the machines are, and no release can change it from another node.

Answers have the same two rules. One node's answer is set between two of another's, so a write that comes in between is never a finding. A wrong owner
makes all nodes agree, and only the answer from before the roll shows it. That rule can be fooled by a deletion, so it needs most of the
owned tables to have changed, and it passes over any that gained rows.

A rank test over 50 samples, as Kayenta makes, finds small shifts, and on a crowded machine there always is one. Wide limits and repetition were chosen
instead: three windows with the same fault. The price is that a release which is 50% slower passes.

## Measurements

On one shared machine with 32 cores and a load average of 20 to 47, under `windlass-load mix`, with the default window:

| Roll | Result |
|---|---|
| 0.4.0 to 0.5.0, 150 nodes, 150,000 points a second | Passed in 100 s, with no doubtful window and no failed request |
| A sound release, 3 nodes, 30,000 points a second | Ten rolls passed with no doubtful window, five of them with a store of 50 and 15 ms. Each took 43 to 47 s. So few rolls only bound the false alarms at about a quarter |
| A release that is stopped for 60 ms of every 75, from 0.4.0 | Turned back 23 s after the canary was ready. Only the rule on its shards caught it, since the other nodes were as slow as it was |

`--exec` has been tried only with commands that restart processes on the same machine.

## Where the state lives

A roll from 0.3.0 or 0.4.0 must write its state below the level, so it is a note. Until now a note took the next registry row and so raised the level. Notes now have IDs
from 32,768, above any level. The body is JSON, because the command that writes it may be newer than every node, and the node keeps it whole.

Old nodes pass notes on but cannot write one. So the roll sets the old one-bit hold first, and saves its state once the canary is up. If the canary never
comes up, or is the only new node and is turned back, the last word cannot be saved. The hold then stays, which is the safe side.
At first the next roll read from the old note that the hold was a roll's, and ended it. But an operator may have asked old nodes for the same bit meanwhile, and the level would then
have risen against that order. So such a hold is now left to the operator.

Two commands must not drive one roll. A lease would need a clock and a wait, and so the later command simply takes over: each save names the driver that
it follows. The node checks that against a fresh catalog and not inside the commit, since an old coordinator knows no conditional note. Two commands that begin within one commit's time
can thus both take one step before the loser finds out.

## Upgrades that the roll does not drive

The first node of the newest level runs the same observer and judge, and can only put a named hold. It uses the client ports because 0.3.0 and 0.4.0
give their figures nowhere else. A hold for errors or latency ends after a clean soak, as an outage would otherwise block the level for good. A hold for
wrong answers does not, because the evidence leaves with the last old node.

## What frees the next release

| Wish | State |
|---|---|
| A node stops at any seal above its level | It stops at an entry or a checkpoint. A shard's object with such a seal fails only that shard's work, until the node reads the raise in the log |
| Each intent carries its length | Not built. No change is sent below the level of its record, so a coordinator never meets an unknown one |
| The store's level rises by a logged entry | Since 0.4.0 |
| Holds with names and owners | Built, as notes. The coordinator's rule for a raise honours them |
| The time of a departure | Not needed: the steward times the soak from what it saw itself |
| A floor for joiners in the catalog | Not built. A joiner below the committed level is refused already, and a higher floor would only end the rollback, which is what a raise is for |
| Notes with IDs of their own | Built |
| Notes put on a condition, bounded in number, and listed through any node | Named holds are bounded, listed and removed. A conditional put needs a new kind of change, which cannot be sent below the level, where rolls happen. Other notes are bounded by the tables and columns that they describe |
| A member on trial, which is neither relay nor coordinator | Rejected. Old nodes choose their relays by their own rule, so it would not work in this roll. It would also hide the faults of those roles until most nodes had the release |
| A token that cannot be read is refused, yet listed and revoked | Since 0.4.0 |
| `--version` gives both levels | Since 0.4.0 |
| A backup names its level | Not built. Its index names its own form, and a later form is refused. Objects are copied as they are, and a node refuses a restored catalog above its level |
| A flag that an older binary may ignore | `--optional`, since 0.4.0 |

## The window

A node refuses to join while the committed level is below that of 0.3.0 and an older member answers. It does not raise the level of an old bucket that it
has opened alone, since that would end the way back without anybody asking. So until that level rises, a node of 0.2.0 that somebody starts can still join.
