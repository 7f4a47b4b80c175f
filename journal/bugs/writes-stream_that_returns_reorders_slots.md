# A stream that came back to a node was replayed out of order

- **Found by** the simulation, at level 67, once new rows had shifted its seeds.
- **It showed** as an overwritten value that won again after a shard had moved (P6).
- **Cause.** A writer sends the slots that it has cached, and names the others. The owner took those in the store to be the oldest, and checked that with a binary
  search, which can miss a run in the middle. A node that writes a stream for the second time within 90 s still has its own earlier slots, so those were applied last.
- **Fix.** The owner sorts by slot. For owners of older releases, the writer sends no rows from before a slot that it only names. That costs a few gets after such a return.
- **Test.** Seed 90000000005 of the simulation showed it. No script stages it on real processes.

No release has it. Those before 0.8.0 cache only consecutive slots of one generation, and nine staged runs on 0.7.0, mixed and after a lowering showed nothing.
