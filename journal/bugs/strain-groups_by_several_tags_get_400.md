# Groups by several tags got 400 for memory

Script: `tests/bugs/strain/bug_groups_by_several_tags_get_400.py`, which is the test. Admitted by the author of [an earlier fix](sql-groups_in_parts_pass_memory.md).

**How it showed.** `increase` and `last_value` by site, device, channel and hour got 400.

**Cause,** model-labelled. Groups were counted as if the dividing tag were the only one. And the first tag that gave even parts was taken, even if it had two values and no part fitted.

**Attempts that failed.** Counting by all tags alone changed nothing. Also trying the other tags, for every aggregate with large states, was reverted. Each part tests every series against its range, so
a tester's `median` of 2 million series, which had gone on in files, took 108 s for 13 to 23 s.

**Fix.** Both are done only for groups that the asking node merges in memory and cannot spill. Of seven aggregates over four shapes of table, six queries that had got 400 were answered, and none
of the others took markedly longer, in single runs. `bug_median_by_several_tags_crawls.py` guards the earlier attempt.

**Cost.** Such a query counts the rows of each of its groups first. One that was refused at once may now take many parts: 17 s for 600,000 groups on a node of 512 MiB, in a debug build.
