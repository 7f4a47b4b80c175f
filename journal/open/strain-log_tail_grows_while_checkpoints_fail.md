# Log tail grows while checkpoints fail

Script: `tests/bugs/strain/bug_log_tail_grows_while_checkpoints_fail.py`. Found by an independent tester of 0.8.0.

**How it shows.** While the store refuses the catalog's checkpoints and takes its entries, a node keeps every entry in memory, without any bound.

**Cause,** model-labelled and as of 0.8.0. Entries stay in the tail until a checkpoint covers them (crates/log/src/schemas.rs), and nothing refuses commits or folds the tail meanwhile.

**Attempts.** None yet.
