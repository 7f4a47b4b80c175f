# Deleted flood comes back past the limit

- **Found by** an independent tester of the fixes. 0.9.0 has it too.
- **How it showed:** a flood of series that was deleted came back whole, past a limit of a fifth of its size, if its sender was still running.
- **Cause:** a keeper let in all that its book had, also if an order had taken series since. That is safe only while the book is within the limit.
- **Fix:** a book past the limit vouches for a series only while it is current, and otherwise the write waits for a census. Where that takes over a second, as many series go on meanwhile as the limit allows, so sound senders do not wait it out.
- **Cost:** in a large database past its limit, the other series get 503 from a delete until the census has ended. Those that were let in meanwhile can pass the limit by the number that stayed silent.
- **Tests:** `tests/bugs/guards/bug_deleted_flood_comes_back_past_the_limit.py`, and the model in `crates/limits/src/series/ledger/tests.rs`, which now also starts past the limit.
