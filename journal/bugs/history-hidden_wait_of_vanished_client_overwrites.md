# A vanished client's large write replaced a later one

- **Found by** an independent tester of 0.8.1.
- **How it showed:** behind HAProxy, an acknowledged value was replaced by 10,000 lines whose client had given up and left the network.
- **Cause:** the body's end and the close waited behind the stalled node's window, and arrived together. So the client seemed to have closed at once.
- **Fix:** the time for which bytes lay unread counts as a wait, and [after a late close a write undoes nothing](../late-closes.md). The same rule covers TLS, and a write that had begun.
- **Cost:** one `getsockopt` for a read that follows 0.1 s without one.
- **Tests:** `tests/bugs/history/bug_hidden_wait_of_vanished_client_overwrites.py`, and `a_write_whose_client_may_have_gone_is_saved_only_where_nothing_newer_is`.
