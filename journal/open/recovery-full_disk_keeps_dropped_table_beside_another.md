# On a full store, `table drop --now` frees nothing if another table of the database was written at the same time, so every write stays refused

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 frees nothing either.
- **It shows** so: A table of one row and then one of 38 MiB are written, and flushed together. The disk falls 4 MiB below `--min-free`, and the large one is dropped. In the control it has the database to itself.
- **Cause.** Its first segment also holds the small table, so `reclaim` in crates/shard/src/reclaim.rs must rewrite that. The store refuses a new key of over 64 bytes, however much that would free, and `Tenure::store` tries the put for ever.
