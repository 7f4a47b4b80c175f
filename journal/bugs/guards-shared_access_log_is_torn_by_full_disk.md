# Shared access log is torn by full disk

- **Found by** an independent tester of 0.9.0.
- **How it showed:** two nodes share an access log whose disk was full for a moment, and one node's line of a change is joined to the other's torn line.
- **Cause:** a node looked whether the file ended within a line only after a failure of its own.
- **Fix:** it takes its turn at the file by a lock, and looks at the last byte before each append.
- **Cost:** a lock and a read of one byte for each append, on the log's own thread.
- **Tests:** `tests/bugs/guards/bug_shared_access_log_is_torn_by_full_disk.py`, and `no_line_runs_into_one_that_another_node_has_left_unfinished`.
