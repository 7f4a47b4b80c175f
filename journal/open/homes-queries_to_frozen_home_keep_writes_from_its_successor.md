# Queries to a frozen home keep writes from its successor

**How it showed.** In a cluster of nine, a home is paused while another node refers 600 queries to it. That node's next writes get 503 after 4 s, though the stream has a new writer within a second. After a short stall of the store, 30 queries are enough. 0.9.0 saves the writes.

**Cause.** A referred query keeps its credit until the home answers or the link ends, and a frozen process does neither. `send` in crates/ingest/src/deliver.rs looks for a new generation only once it has its turn, and nothing ends that wait.

**Attempts.** None yet.

**Test.** `tests/bugs/homes/bug_queries_to_frozen_home_keep_writes_from_its_successor.py`.
