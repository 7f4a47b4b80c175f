# A change ran on after its PostgreSQL client had gone

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** a slow `INSERT` overwrote a later write, and a slow `DELETE` took a later row.
- **Cause:** a change was shielded from every interruption, the end of its connection included.
- **Fix:** the end of the connection drops the change, as over HTTP, and all that is queued behind it. The socket is asked for its end even behind unread messages.
- **Cost:** a client that sends a change and leaves without waiting may not have it made.
- **Test:** `tests/bugs/postgres/bug_abandoned_statement_overwrites_later_one.py`, and `tests/clients/postgres/test_dialogues.py`.
