# The loss of a WAL's first object passed for trimming

Found by a second look at [an open bug](known-last_wal_object_lost_below_streams.md). `tests/bugs/known/bug_first_wal_object_lost_below_streams.py` shows it.

**How it showed.** After a migration, four of five rows showed, with 200.

**Cause.** Every missing front of a WAL was taken for trimmed.

**Fix.** `crates/shard/src/audit/logs/front.rs`. The log says which tenures the owner ever had. If the manifests of all of them still wait for a slot, it was not trimmed.
`verify` names it. A migration first puts an empty object there, at which the replay stops until a repair.

**Cost.** A migration reads the catalog and the manifests once more. An owner that died during that very put, with later ones landed, now needs `repair --accept-loss` too.

**Tests.** The script, with and without `--control`.
