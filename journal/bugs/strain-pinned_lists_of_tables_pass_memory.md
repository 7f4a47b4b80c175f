# Pinned lists of tables pass memory

Script: `tests/bugs/strain/bug_pinned_lists_of_tables_pass_memory.py`. Admitted by the author of [an earlier fix](../bugs/strain-names_of_several_databases_pass_memory.md).

**How it shows.** With 12 MB of tables' names in each of 24 databases, new tables in all at once took a node of 320 MiB to 377 MiB, in a debug build. In turn they took 162.

**Cause,** model-labelled. Each write pins its database's list, and the coordinator those of a whole batch. Nothing bounds them together.

**Fix.** Whoever loads or pins a large list, or has a change to its tables under way, first takes room for it (`crates/log/src/lists.rs`). A database's requests share their room for a second, and then queue
anew, so that busy ones let others in. That bounds each sender's batch, so the coordinator need not cut batches: it takes room for all that one has to load. The two have rooms of their own,
since an asker keeps its own until the coordinator answers. Two runs had peaks of 193 and 249 MiB.

Sending back the wishes that do not fit was dropped on paper. They return as orders, which must be answered together.

**Cost.** A look at the cache for each request that adds a table or a column. Lists of under 1/2048 of `--memory` take no room.

**What is left.** A gatherer of a large cluster joins several senders' batches, and one batch is always let in.

**Tests.** The script; `large_lists_take_turns_and_a_busy_database_lets_others_in`.
