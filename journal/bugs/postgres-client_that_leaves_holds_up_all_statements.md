# A client that left held up every changing statement

- **Found by** an independent tester of the fixes to PostgreSQL's port, before they were released.
- **How it showed:** inserts into another database waited 1.5 s.
- **Cause:** a change is now announced, and is dropped with its client. Only a call that ran to its end called its announcement off.
- **Fix:** one that is dropped does so too.
- **Cost:** a small task for each order.
- **Test:** `tests/bugs/postgres/bug_client_that_leaves_holds_up_all_statements.py`, and `an_order_that_is_dropped_holds_nobody_up` of the log.
