# Log tail grows while checkpoints fail

Script: `tests/bugs/strain/bug_log_tail_grows_while_checkpoints_fail.py`. Found by an independent tester of 0.8.0.

**How it shows.** While the store refuses the catalog's checkpoints and takes its entries, a node keeps every entry in memory, without any bound.

**Cause,** model-labelled and as of 0.8.0. Entries stay in the tail until a checkpoint covers them (crates/log/src/schemas.rs), and nothing refuses commits or folds the tail meanwhile.

**Fix.** While its tail takes an eighth of `--memory`, or 128 MiB, the coordinator refuses new databases, tables and columns, by a kind of refusal that the writes of every release
answer with 503. Nothing else is refused, and a replay never is.

Folding the tail in memory was dropped on paper: live columns would still grow without a bound.

**Cost.** A lock for each entry. A flood of columns that outruns the checkpoints by that much gets 503 too.

**What is left.** [Small records](strain-views_and_descriptions_add_to_a_full_tail.md) still add to the tail. A coordinator of 0.8.0 has no bound.

**Tests.** The script, which now also demands no 4xx, a write, a revocation and a drop meanwhile, and a new column afterwards.
