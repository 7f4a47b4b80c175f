# A cordoned node hands its streams back to one without the store

Script: `tests/bugs/homes/bug_cordoned_node_hands_stream_back_to_storeless.py`. Found by the tester of the core.

Two of three nodes lost the store while the third was cordoned. That one sealed the streams again and again, and saved its first write after 25 s. Without the
cordon it took about 5 s.

Cause: Only one of the two is sidelined, since half of the members must be left (crates/cluster/src/liveness/loss.rs, `can_spare`). The other keeps the cordon
in force (crates/catalog/src/duty.rs, `is_cordoned`). The healthy node seals the streams, and at once ends its generation in favour of the node that it has just
relieved (crates/stream/src/writer/follow.rs, `heir`), with no trial of its store. That lasts until the eviction after 24 s.
