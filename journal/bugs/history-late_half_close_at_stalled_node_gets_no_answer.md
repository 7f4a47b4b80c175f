# A late half-close at a stalled node got no answer

- **Found by** a reader of changed tests, as what [an earlier fix](history-late_half_close_gets_no_answer.md) left.
- **How it showed:** a write and a query by `POST`, which 0.8.0 answered, were dropped.
- **Cause:** behind a proxy, a client that has given up and left the network looks the same, and [its write must not replace a later one](history-write_of_vanished_client_overwrites.md).
- **Fix:** [such a write is a late batch](../late-closes.md), and SQL is dropped only once it has turned out to be a change.
- **Cost:** it gets 503 where the node cannot show that nothing newer is there.
- **Test:** `tests/bugs/history/bug_late_half_close_at_stalled_node_gets_no_answer.py`.
