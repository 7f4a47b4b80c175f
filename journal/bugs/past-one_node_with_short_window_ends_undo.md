# One node with a short window ended an undo

- **Found by** an independent tester of the past.
- **It showed** once that node coordinated.
- **Cause.** A delete's deadline was only in its answer.
- **Fix.** The delete notes its window and deadline, and every node goes by the longest that is on offer.
- **Test.** `past/one_node_with_short_window_ends_undo`, and `restores/offers.rs`.
