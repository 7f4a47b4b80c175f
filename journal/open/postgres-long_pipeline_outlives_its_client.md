# A long pipeline outlives its client

- **Found by** an independent tester of PostgreSQL's port. 0.8.0 has it too.
- **How it showed:** the `executemany` of a killed client ran on for over 30 s, and overwrote a later `UPDATE`.
- **Cause:** the connection's end waits in the client's kernel behind unsent messages, and the node holds back the answers that would bring a reset.
