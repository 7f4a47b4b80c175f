# Groups by several tags got 400 for memory

Script: `tests/bugs/strain/bug_groups_by_several_tags_get_400.py`, which is the test. Admitted by the author of [an earlier fix](sql-groups_in_parts_pass_memory.md), and shown by the author of this one.

**How it showed.** `increase` and `last_value` by site, device, channel and hour got 400.

**Cause.** There were two. Groups were counted as if the dividing tag were the only one. And the first tag that gave even parts was taken, even if it had two values and no part fitted. Mending the first alone changed nothing.

**Fix.** Where groups are large or cannot go on in files, they are counted by all their tags. Where parts must fit and do not, the other tags are tried too.

**Cost.** Such queries count more rows first, and can have more parts. Each part tests every series against its range, so with a million series on a busy node of 512 MiB, `last_value` had not ended after 100 s.
