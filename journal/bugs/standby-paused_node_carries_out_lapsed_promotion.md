# A paused node carried out a lapsed promotion

- **Found by** an independent tester of the fixes.
- **How it showed:** a sound primary was superseded minutes later.
- **Cause:** an order was timed from when the node first read it.
- **Fix:** from its last read of the head without it.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_paused_node_carries_out_lapsed_promotion.py`.
