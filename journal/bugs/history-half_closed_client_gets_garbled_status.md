# A half-closed client got a garbled status

- **Found by** an independent tester of the fixes.
- **How it showed:** `TTP/1..1 204`.
- **Cause:** `100 Continue` took the probe's first byte, and an earlier fix's probe went on with its second.
- **Fix:** the stream chooses each byte by how far it is ahead.
- **Cost:** none.
- **Test:** `tests/bugs/history/bug_half_closed_client_gets_garbled_status.py`.
