# Cut-off query nodes evicted all workers

- **Found by** an independent tester of homes.
- **How it showed:** no node saved a write until the link was back.
- **Cause:** they counted towards majorities.
- **Fix:** `votes` weighs members for the detector, the judges and the heartbeat. A side of only query nodes loses to any other.
- **Cost:** a minority of all members can win. Without query nodes nothing changes.
- **Test:** `tests/bugs/homes/bug_cut_off_query_nodes_evict_all_workers.py`.
