# A planned stop left a block half done

- **Found by** an independent tester of the fixes to PostgreSQL's port, before they were released.
- **How it showed:** of `BEGIN; UPDATE …; UPDATE …; COMMIT` in one message, only the first change was made.
- **Cause:** the fix for transactions that outlast a stop refused every further statement of a block.
- **Fix:** what was sent together finishes, and a transaction with a change has 10 seconds more.
- **Cost:** such a client can hold up a stop for that long. A longer transaction gets `57P01`, which says how many changes stand.
- **Test:** `tests/bugs/postgres/bug_stop_cuts_block_that_was_sent_whole.py`.
