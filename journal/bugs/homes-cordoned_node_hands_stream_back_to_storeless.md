# A cordoned node handed streams back to nodes without the store

- **Found by** an independent tester of zones.
- **How it showed:** no write was saved for 25 s.
- **Cause:** at most half of the members could be sidelined, and the last kept the cordon in force.
- **Fix:** any number are sidelined as storeless if only cordoned ones are then left, which lifts the cordon.
- **Cost:** none.
- **Test:** `tests/bugs/homes/bug_cordoned_node_hands_stream_back_to_storeless.py`.
