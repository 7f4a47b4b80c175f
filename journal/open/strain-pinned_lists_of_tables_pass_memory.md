# Pinned lists of tables pass memory

Script: `tests/bugs/strain/bug_pinned_lists_of_tables_pass_memory.py`. Admitted by the author of [an earlier fix](../bugs/strain-names_of_several_databases_pass_memory.md).

**How it shows.** With 12 MB of tables' names in each of 24 databases, new tables in all at once took a node of 320 MiB to 377 MiB, in a debug build. In turn they took 162.

**Cause,** model-labelled. Each write pins its database's list, and the coordinator those of a whole batch. Nothing bounds them together.

**Attempts.** None was built. The coordinator needs all the lists of a batch at once, so a bound would have to cut its batches by their lists' sizes.
