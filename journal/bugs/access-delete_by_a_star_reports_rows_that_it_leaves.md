# `delete --tag 'msg=*'` said that it had deleted rows, and left them all

Found by a model that tried the release as an operator's engineer would.

**Cause.** A `*` is a value like any other, and a delete that matches nothing succeeds. No command could delete by a tag's presence.

**Fix.** A delete by a value with `*` first looks for a row that has it, in the rollups too, and gets 400 without one. `--has-tag` is what was meant.

| Way | Why not |
|---|---|
| Make `*` a wildcard | A script that deletes the series `id=*` would then delete them all |
| Count the rows of every delete | A delete would wait for a scan of what it deletes, and fail while an owner is away |
| List the values, as InfluxQL's `DELETE` does | A table can have 1,000 deletes in force, and the case had 3 million values |
| An empty value for "any" | An unset variable in a script would mean that |

So the value is one with a line break, which no tag has. In the feed it is `true`: a `null` would match the rows *without* the tag in a consumer that compares with `get`.

**Cost.** Release 0.8.1 would take such a delete for one of nothing. A mark in the catalog holds a lowering until no state of the past has one in force. Its `repair` with an older backup [can still bring the rows back](../bugs/admitted-previous_repair_brings_back_rows_of_a_tag.md).

**Tests.** `the_series_that_have_a_tag_are_deleted_and_a_star_is_no_wildcard` in `tests/cluster/erasing.rs`, and `the_level_falls_only_once_no_state_has_a_delete_by_any_value` in the shard's `restores/offers.rs`.
