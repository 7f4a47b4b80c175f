# Store founded by a flag left on serves beside the true one

Found by an independent tester of 0.9.0.

**How it showed.** A store that `--found` has begun by mistake goes on answering beside the true one once it has been restarted, though the true one greets it.

**Cause, as the tester read it.** Only a process whose present run began on an empty folder heeds another store's greetings (`began_blank`, crates/store/src/peer/gossip.rs and forks.rs). The warning "take it off once this process is ready" asks for just the restart that ends this guard.

**Fix.** A process that begins on an empty folder leaves the file `founded` there, and heeds an older store for a week.

**Cost.** After that week it goes on beside one, as before.

**Test.** `tests/bugs/blobs/bug_store_founded_by_a_flag_left_on_serves_beside_the_true_one.py`.
