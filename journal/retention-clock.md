# The time by which rows expire

**Problem.** Retention went by the owner's wall clock, with a guard only against jumps while it ran. Reading the code for
every use of a wall clock, and writing a test for each suspicion before any fix, gave four failures.

| Clock or fault | What happened |
|---|---|
| Ahead when the node starts | Queries hid every row, and compaction destroyed them |
| Ahead on the node that lengthens a period | The record's `now` made the wrong horizon permanent |
| Behind on the next owner | It showed the value under an expired overwrite that had been destroyed, and a lengthening through it made that permanent |
| No wrong clock: an owner cut off from the log | It went on destroying by a period that had been lengthened |

The same reading found that a steward with its clock ahead raised the level before the soak was over, which ends the
chance to roll back. WAL and segment deletion, tokens and drops use no wall clock, and no write is refused for its age.

## Options

| Option | Why not |
|---|---|
| The earlier of the node's clock and the store's | The first plan, and not enough. Stores refuse a signature that is over 15 minutes off, so a node that is a year ahead works at all only if the store is too: on one machine, or where the store's leader shares the node's. That is the very case in which the second source is the first. It also turns either clock being behind into the third failure above |
| Ask the peers | Needs a new message and a level, and a single node has none |
| A floor in the catalog | An entry every minute, for ever, and entries are never deleted |
| Refuse to start on a disagreement | Turns a wrong clock into an outage, and misses the shared clock |
| Destroy strictly oldest first, so that a clock behind is harmless | See [erasing.md](erasing.md) |

**Choice.** A third source, the count: a time recorded in the bucket plus the monotonic time since it was read. The middle
of the three is believed. Only a recorded time destroys, and only with a catalog read after it. One object serves as the
record and, by its modification time, as the store's clock. Older binaries never open it, so it has no level. It costs a
get for each node every 30 s, and at most six puts a minute for the cluster.

## What cannot be known

When both wall clocks leap ahead of the count, the cluster was stopped or their shared clock is wrong. No source is left.
The two mistakes differ in price: hiding is undone by setting the clock, and destroying is not. So destruction waits until
the leap has stood for its own length or six hours, with warnings. Queries follow at once only if every member joined with
the new time; waiting there too would show a night's expired rows each morning to everyone who stops a cluster overnight.
The six hours are a judgement, not a measurement.

A floor that never falls would be its own disaster after such a wait: once the clock was mended, all new rows would be born
expired. So the record is one vote of three, and follows a leap back after the same wait.

The first version destroyed by the last periodic reading, which put off freeing space by up to 45 s. An existing test of idle
shards noticed. A look for expired rows now takes a reading if the last is 10 s old.

**What remains.** A lengthening that takes over a minute to commit carries an old `now`. Rows that expired meanwhile may
have been destroyed, rightly, while an older value of the same point survives and shows again.
