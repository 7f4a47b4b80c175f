//! Shard ownership: WAL, manifests, flushes and compaction.
