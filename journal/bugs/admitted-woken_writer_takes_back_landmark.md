# A writer that woke took its successor's landmark back

- **Found by** an independent tester, a model.
- **How it showed:** after a pause of a stream's writer, the loss of the next writer's last slot passed unnoticed.
- **Cause:** all generations put their landmark under one key, without a condition.
- **Fix:** each generation has its own key. The coordinator deletes all but the last.
- **Rejected, without being built:** a compare-and-set. No condition holds for an object that has rotted, so it would need an unconditional put too.
- **Cost:** none on the write path.
- **Test:** `tests/bugs/admitted/bug_woken_writer_takes_back_landmark.py`.
