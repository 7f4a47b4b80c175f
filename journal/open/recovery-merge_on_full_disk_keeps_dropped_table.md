# Once a merge has begun on a full store, no drop in that shard frees anything, so every write stays refused until its node restarts

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 frees nothing either.
- **It shows** so: The disk falls 4 MiB below `--min-free`. The database's only table, of 38 MiB, is dropped once its idle shard has begun to merge, which is ten flush intervals later. In the control it is dropped before that.
- **Cause.** `compact` in crates/shard/src/compact.rs holds `Tenure::compacting` while `Tenure::store` tries the refused put for ever. `reclaim` needs that lock to unlist a segment.
