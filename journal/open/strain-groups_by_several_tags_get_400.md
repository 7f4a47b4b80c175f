# Groups by several tags get 400 for memory

Script: `tests/bugs/strain/bug_groups_by_several_tags_get_400.py`. Admitted by the author of [an earlier fix](../bugs/sql-groups_in_parts_pass_memory.md).

**How it shows.** `increase` and `last_value` by site, device, channel and hour get 400.

**Cause,** model-labelled. Groups are counted as if the dividing tag were the only one. And the first tag that gives even parts is taken, even if it has two values and no part fits.

**Attempts.** Counting by all tags alone changed nothing. Also trying the other tags where no part fits made the script hold, and was reverted. Each part tests every series against its range, so
a tester's `median` of 2 million series, which had gone on in files, took 108 s for 13 to 23 s. Parts by runs of places would avoid that, but a scan has no field for them.
