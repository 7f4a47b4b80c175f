# Pipelined `Bind`s held up writes

- **Found by** an independent tester of overload.
- **How it showed:** writes waited for seconds behind ten connections that bound a statement of 1 MB.
- **Cause:** each `Bind` read and copied the text on the event loop, and a session gave way by its count of messages.
- **Fix:** a `Bind` shares the text, since the engine now takes lists as values. A session gives way after a millisecond.
- **Cost:** none.
- **Test:** `tests/bugs/strain/bug_pipelined_binds_hold_up_writes.py`.
