# Peer seals over lost last slot before its writer is back

Found by an independent tester of 0.9.0.

**How it showed.** If a writer crashes, the store loses its last slot and a peer seals the stream first, acknowledged rows vanish with no error, though the writer has a spare.

**Cause.** An acknowledgement does not wait for the landmark (`keep` in crates/stream/src/slot/landmark.rs), so the peer's seal takes the lost slot's key. The writer's spare (crates/stream/src/spare.rs) is put only where the store has nothing, and is then deleted, though a seal in the place of a slot that had settled proves the loss and the spare is its last copy.

**Fix.** Before a slot is acknowledged, its writer notes beside the spare that the put has won. A seal in the place of such a slot proves the loss. The returning node then logs an error and keeps the spares under `cluster/sealed-over/`. `verify` names them, and `repair` takes their rows as it does a backup's.

**Cost.** One more write to the page cache, on another thread, before each slot's acknowledgements. It is waited for up to 20 ms, and was not timed. Until the repair, queries lack those rows without an error. A put that took over 2 s proves nothing, and a writer that never returns still goes unnoticed.

**Test.** `tests/bugs/forks/bug_peer_seals_over_lost_last_slot_before_its_writer_is_back.py`. It now also repairs, and then needs every row.
