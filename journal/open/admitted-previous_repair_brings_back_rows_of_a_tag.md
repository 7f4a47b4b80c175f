# 0.8.1's repair brings back the rows of `delete --has-tag`

Script: `tests/bugs/admitted/bug_previous_repair_brings_back_rows_of_a_tag.py`. Found by the author of that delete, by reading.

It takes a lowering, a lost segment, a backup from before the raise, and 0.8.1's `repair --accept-loss`. This release's `repair` is right on the same bucket.

**Why this release cannot mend it.** 0.8.1 is frozen. It learns of retired deletes only from the log, and each names series by equal tag values. Nothing in the bucket makes it refuse an older backup of the same history.
So a delete can be restated to it in three ways, none of which was built:

| Restated as | Effect |
|---|---|
| One delete for each value | Exact. But the values must be scanned before the delete, which then waits for every owner. The case that it was made for has 3 million, and 0.8.1 tests each against each series |
| The same delete without that tag | It covers the series that lack the tag too. `repair` would then withhold sound rows, also from a backup that was taken after the lowering |
| A record that 0.8.1 cannot decode | Every later repair that reads the log fails |

**Way round.** Take a backup after a lowering, and repair from that, or with this release's binary. The bug ends with the way back to 0.8.1.
