# Feed condition of many columns passes memory

Script: `tests/bugs/strain/bug_feed_condition_of_many_columns_passes_memory.py`. Found by an independent tester of 0.8.0.

**How it shows.** Each consumer whose condition names thousands of columns makes the node hold over 100 MB that nothing counts, so twenty take it far past `--memory`.

**Cause,** model-labelled and as of 0.8.0. crates/feed/src/step.rs:303 makes a frame of up to 4,096 rows times all the condition's names, on a thread that serves writes, before the condition becomes a query with a quota (crates/sql/src/condition.rs:131). A step is sized by its rows' plain bytes, where a NULL takes none.

**Fix.** A step takes only as many rows as make a MiB of values for its condition. All 20 consumers are now answered, and the node grows by 74 MiB.

**Cost.** A condition of more than 32 names takes more steps. A tester found those of 300 to 1,500 names 3 to 15 times slower.

**Tests.** The script, in which a consumer must now also get each passing row once.
