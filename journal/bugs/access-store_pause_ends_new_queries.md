# A pause of the store ended queries that had hardly waited

Script: `tests/bugs/access/bug_store_pause_ends_new_queries.py`. Found by independent test of this round's fixes to tokens. It came with c7b6d6d, and no release has it.

**How it showed.** A token's query got 503 after 1.3 s, because another had waited for 4 s.

**Cause.** One failed review of [running queries](access-revoked_query_on_cut_off_node.md) ended them all.

**Fix.** A review is tried again until it succeeds, and results are held back all that time. Each query ends once it has itself waited for 4 s.
Sparing the young ones alone would not do: the doubt was lifted after each failure, and they would have handed out rows between reviews.

**Cost.** A review that fails at once now holds queries for 4 s before it ends them. A query that waits longer than that still gets 503, where 0.5.0 went on waiting.

**Tests.** The script.
