# Change keeps reads of its request out of access log

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a request that changes something and also reads a database leaves no line in the access log that names the database which it read.
- **Cause:** a change's line stood for its whole request, though it names only the change's database.
- **Fix:** it does so only if that is the request's own. Otherwise the request keeps its line, as a read.
- **Cost:** one more line for a statement that changes another database than its own.
- **Tests:** `tests/bugs/guards/bug_change_keeps_reads_of_its_request_out_of_access_log.py`.
