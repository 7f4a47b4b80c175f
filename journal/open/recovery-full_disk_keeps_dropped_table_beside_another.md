# On a full store, `table drop --now` frees nothing if another table of the database was written at the same time, so every write stays refused

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 frees nothing either.
- **It shows** so: A table of one row and then one of 38 MiB are written, and flushed together. The disk falls 4 MiB below `--min-free`, and the large one is dropped. In the control it has the database to itself.
- **Cause.** Its first segment also holds the small table, so `reclaim` in crates/shard/src/reclaim.rs must rewrite that. The store refuses a new key of over 64 bytes, however much that would free.
- **What was fixed.** The segments that the table has to itself [are now freed](../bugs/recovery-full_disk_keeps_segments_behind_a_shared_one.md), which makes room for the rest. Here it has none: all 38 MiB are one segment.
- **Why it stays.** The rewrite needs a new key, and the store cannot tell that from a put which frees nothing. Putting an empty object first and then replacing it would get up to 256 KiB through, but backups take a listed segment never to change.
  Making `shard/` vital would let flushes use up the room that manifests need. What is left to try is a header by which a put says that it makes way.
- **An operator** restarts the store's processes with a lower `--min-free` until the segment has been rewritten, or grows the store.
