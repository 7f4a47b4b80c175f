# The write of a vanished client overwrote a later one

- **Found by** an independent tester of the fixes.
- **How it showed:** behind HAProxy, an acknowledged value was replaced.
- **Cause:** a client that has left the network resets no probe.
- **Fix:** [no change begins after a late close](../connections.md#through-a-proxy).
- **Cost:** a late half-close at a stalled node is refused.
- **Test:** `tests/bugs/history/bug_write_of_vanished_client_overwrites.py`.
