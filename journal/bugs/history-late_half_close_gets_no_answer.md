# A late half-close got no answer

- **Found by** reading, after the fixes beside it.
- **How it showed:** a client that 0.8.0 answered was dropped.
- **Cause:** an earlier fix took any that had waited 0.1 s for gone.
- **Fix:** [seven probes](../connections.md#through-a-proxy) decide for a request that has begun. The limit stays for a change that has not.
- **Cost:** a half-closed request waits 0.1 to 1 s.
- **Test:** `tests/bugs/history/bug_late_half_close_gets_no_answer.py`.
