# An abandoned write under TLS overwrote a later one

- **Found by** an independent tester of the fixes.
- **How it showed:** behind HAProxy, an acknowledged value was replaced.
- **Cause:** a client counted as gone by the gap before its close, and under TLS its last byte is `close_notify`.
- **Fix:** [seven probes](../connections.md#through-a-proxy) in place of the gap.
- **Cost:** a half-closed request waits 0.1 to 1 s.
- **Test:** `tests/bugs/history/bug_abandoned_tls_write_behind_haproxy_overwrites.py`.
