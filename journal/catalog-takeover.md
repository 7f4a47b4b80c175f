# Moving the coordinator's role, and what a resend can break

The conditional put makes any number of committers safe for the log. It does not make resends safe for the user, nor
stop the role from going back and forth. Both needed rules.

## Stale copies

A batch that timed out is sent again, and the first copy may surface later: in a paused coordinator's queue, or on a slow
link. Every change is idempotent, but not against what happened in between. A stale `Resume` ends a later hold, and a
stale `EnsureTable` brings a dropped table back.

| Option | Verdict |
|---|---|
| Refuse an intent if anything was dropped since the sequence it was based on | Starves writers to a database whose tables are dropped steadily |
| Keep request IDs in the log | Every entry pays, and checkpoints need a rule for forgetting them |
| Bind a batch to one member and one term, and to a number that rises for each sender | Chosen. It needs only memory, and a stand-in always puts an entry, even an empty one, to end the term |

**That left a hole, which the simulation found.** A dead process sends no later batch, so its delayed `Join` stayed
valid. It replaced its own restarted successor, which exited as if a namesake had joined. `Join` now names the run it
follows, and a live joiner that is overtaken tries again.

The rising number first applied on arrival. But a node has several batches in flight, and on a busy coordinator they overtake each
other: at 25,000 columns a second 1,976 were sent back in 30 s, for 52,000 writes, each losing a whole entry's time. The rule
only needs a batch not to be *judged* after a later one, so a latecomer now regains its place while the later one is still queued.

## Who takes over

The newest active member does, because a rolling restart has already passed it, so the role moves once or twice in a
rollout instead of once for each node. The successor is a function of the catalog, so all senders pick the same one and
there is no race to stagger.

Silence alone never makes a node take the role itself. If it is the one cut off, the others cannot reach their new
coordinator, take the role back after a time-out, and so on, with a second's stall each time. It commits as a guest.
Only the failure detector, which asks other members first, can tell a node to take over at once.

A challenger learns of entry N one get after it lands, so it loses to back-to-back puts every time. A gap after every
entry would have cost a third of the commits. A busy coordinator instead pauses once a second, for one and a half puts.

## Slow is not dead

With 150 processes short of CPU, three members passed the role among themselves for 30 s, at 2.5 puts an entry and 41,000
resent batches. `windlass catalog log` showed the authors. A successor inherits every node's backlog and has none of the
tables in memory, so its first entry took over a second, which was the sign of death. Each move also voided every batch.

| Option | Verdict |
|---|---|
| Longer patience | A paused coordinator would stall commits for as long |
| Patience that grows after each move | Still resends every second, and slows the handling of a second failure |
| The successor declines while it sees entries | It cannot tell a slow coordinator from one that only it can reach |
| **Ask the coordinator to read the tail, half way through the wait** | Chosen. It needs no new message, and an answer shows that the member runs, is reachable and sees the log |

A member that keeps answering gets 2.5 s, since it may be reading through a relay while its own puts fail.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| After a store outage the role moved although the coordinator was well: the sender's tail read returned just before the coordinator's put | `a_store_outage_moves_no_role` | Silence does not count if the sender's own read was slow |
| A put into an emptied bucket wins, and the entry it leaves would have satisfied every later check | Reasoning about the check of entry N | The committer checks entry N beside its put, before it tells anybody |
| A log with one entry deleted opened as if it ended there, and the next commit would have forked it | Rereading the start-up path | A listing runs beside the replay. Run after it, it added a round trip, which the cold-start test caught |
| A dead process's join replaced a live one | The simulation, seed 395 of that day's version | Above |
