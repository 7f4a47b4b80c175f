# `verify` calls a sound bucket damaged once the oldest part of the past has been deleted, and names reels that the cluster itself let go

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 does not have it.
- **It shows** so: A node takes 4 MB a second under `--undo-space 40MiB`. `verify` runs every second, and must fail twice in a row. In the control the past has room.
- **Cause.** `Terms::clean` in crates/shard/src/past/janitor.rs deletes each reel that ends below the floor at the horizon, though its table of contents stays. `find` in crates/shard/src/audit/copies/reels.rs demands every reel of each run that `runs_since` gives, and that includes the last run before the horizon.
- **Fix.** A reel that ends below the floor at the horizon is no finding.
- **Cost.** The catalog at the horizon is read, if anything seems lost.
- **Test.** `tests/bugs/recovery/bug_verify_calls_expired_reel_lost.py`.
