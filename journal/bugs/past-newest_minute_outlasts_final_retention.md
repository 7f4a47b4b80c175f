# The newest minute of a final retention stayed in the past

Found by the author of [an earlier fix](past-final_retention_spares_small_part_of_segment.md).

**How it showed.** Its bytes stayed for an undo window, if they were flushed or merged just after the order.

**Cause.** No owner destroys a row within a minute of its expiry, and the scrub looked only at segments from before the order.

**Fix.** It also rewrites later segments with rows before the bound, unless the period had been lengthened by their stamp. An owner's second look now also comes if another change intervenes.

**Tests.** `the_newest_minute_of_a_final_shortening_leaves_the_past_though_it_is_flushed_afterwards` in `crates/shard/tests/shard/restores/erased.rs`.
