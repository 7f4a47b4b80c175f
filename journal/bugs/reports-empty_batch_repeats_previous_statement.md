# An empty ADBC batch ran the previous values again

- **Found by** an independent tester of the clients.
- **How it showed:** `executemany` of no rows added 24 twice.
- **Cause:** the handle holds the last values, and a binding of no rows left them.
- **Fix:** a binding starts without values, and one of no rows runs nothing. That did not mend `execute`: Arrow's Go client sends no binding at all for an empty batch. So each binding has an ID, and a node runs it once.
- **Cost:** a client must bind before each run, as drivers do. About 2 MiB of IDs. Only the node that ran a binding knows it, so `execute` of an empty batch can still repeat one at another node. Asking all nodes would make every run wait for a silent one.
- **Test:** `tests/bugs/reports/bug_empty_batch_repeats_previous_statement.py`, and `tests/clients/test_adbc.py`.
