# Change keeps reads of its request out of access log

Found by an independent tester of 0.9.0.

**How it showed.** A request that changes something and also reads a database leaves no line in the access log that names the database which it read.

**Cause, as the tester read it.** crates/door/src/access_log/visit.rs, `AccessLog::step`, lets a change's line stand for the whole request (`only_if_amiss`), though that line has the change's database. crates/sql/src/running.rs, `opens`, has no `open database` line for the request's own database, since it counts on the request's line. For InfluxQL the text is noted only when a query begins, so the change's line lacks that too.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_change_keeps_reads_of_its_request_out_of_access_log.py`.
