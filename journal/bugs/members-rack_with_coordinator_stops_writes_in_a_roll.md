# A rack that lost the store stopped all writes for 26 s, below level 84

- **Found by** [making level 83 the default](../making-level-83-the-default.md), which left it open.
- **It showed** at level 67 too, once the rack held both the coordinator and the stream's writer. The writer gave its stream up after 4 s, but no sealer's commit was answered.
- **Cause.** A node excuses a silent coordinator if its own read of the tail is slow, since the store is then the likelier cause. That read goes through the writer first, so it was always slow.
- **Fix.** One get goes straight to the store beside that read. If it is prompt, the silence counts.
- **Cost.** One small get for each batch that meets a silence.
- **Test.** `members/rack_with_coordinator_stops_writes_in_a_roll`: 6 s, for 26 s before.
