# Probed writes held their database's turns

- **Found by** an independent tester of the fixes.
- **How it showed:** half of all writes got 503 from an idle node.
- **Cause:** an earlier fix made the probe last up to a second, within the turn.
- **Fix:** a write is [probed before its turn](../connections.md#through-a-proxy). That alone did not help, since it still holds room. So without TLS, one that closes at once is probed for only 0.1 s.
- **Cost:** a second `getsockopt` for each write.
- **Test:** `tests/bugs/history/bug_probed_writes_hold_their_databases_turns.py`.
