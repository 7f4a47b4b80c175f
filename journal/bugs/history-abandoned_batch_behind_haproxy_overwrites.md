# An abandoned batch overwrote a later write

- **Found by** an independent tester of the fixes.
- **How it showed:** behind HAProxy, an acknowledged value was replaced.
- **Cause:** a client counted as gone by the gap before its close, and a large body's tail comes together with the close.
- **Fix:** [seven probes](../connections.md#through-a-proxy) in place of the gap.
- **Cost:** a half-closed request waits 0.1 to 1 s.
- **Test:** `tests/bugs/history/bug_abandoned_batch_behind_haproxy_overwrites.py`.
