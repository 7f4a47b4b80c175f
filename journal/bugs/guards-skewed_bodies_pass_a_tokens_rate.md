# Skewed bodies passed a token's rate

- **Found by** an independent tester of 0.9.0.
- **How it showed:** with more than 8 nodes, a token whose bodies began with long strings got five times its rate, and the access log counted a fifth of its points.
- **Cause:** a receiver pays for a body by the density of its first lines, and one that referred it to its home never learned better.
- **Fix:** from the level of `CLAIMS`, a home's reply to a text that it has saved has the number of its points, and the receiver settles by that.
- **Rejected:** counting the fields at the receiver, which would have to inflate every body.
- **Cost:** a few bytes and one copy of each such reply. If another writer answers after a failover, the estimate stands.
- **Tests:** `tests/bugs/guards/bug_skewed_bodies_pass_a_tokens_rate.py`.
