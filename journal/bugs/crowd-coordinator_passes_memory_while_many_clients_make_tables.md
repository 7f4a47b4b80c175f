# Coordinator passes memory while many clients make tables

Found by an independent tester of 0.9.0.

**How it showed.** The coordinator and its successors pass their `--memory` while many clients make tables at once.

**Cause, as the tester read it.** Each node admits writes against its own memory, and all their wishes meet at the coordinator, which counts them nowhere. `Inbox::admit` in crates/log/src/inbox.rs bounds the number of batches, at 4,096, and not their bytes. Each is decoded into a string for every column, and batches are sent again while the first copies wait. This is from reading. What is seen is that the nodes which coordinate or gather are those that pass. It is not the pinned lists of tables of the known issues: these databases are new.

**Fix.** Each node has [a credit for new schema](../one-credit.md#new-schema) in bytes, and sends what exceeds it in pieces. The fullest node then took 203 MiB. Refusing at the coordinator was not built: the refused bytes would cross its link again and again.

**Cost.** A request with more new schema than the credit takes one entry for each piece, and one more if it makes its database. Nodes of an older release are not bounded.

**Test.** `tests/bugs/crowd/bug_coordinator_passes_memory_while_many_clients_make_tables.py`.
