# Peer seals over lost last slot before its writer is back

Found by an independent tester of 0.9.0.

**How it showed.** If a writer crashes, the store loses its last slot and a peer seals the stream first, acknowledged rows vanish with no error, though the writer has a spare.

**Cause, as the tester read it.** An acknowledgement does not wait for the landmark (`keep` in crates/stream/src/slot/landmark.rs), so the peer's seal takes the lost slot's key. The writer's spare (crates/stream/src/spare.rs) is put only where the store has nothing, and is then deleted, though a seal in the place of a slot that had settled proves the loss and the spare is its last copy.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_peer_seals_over_lost_last_slot_before_its_writer_is_back.py`.
