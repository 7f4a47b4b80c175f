# The loss of the log's last entry misfiled rows

Script: `tests/bugs/known/bug_last_entry_lost_unnoticed.py`, which is also its test. The documents of 0.5.0 excused it, and an
independent test of those exceptions showed it, before this round's fixes. [The family](catalog-packing_frees_entries_before_the_raise.md).

**How it showed.** The entry that made a table was lost while the nodes were down. Its ID was given out again, and its rows
turned up in the next new table.

**Cause.** No entry names the last. The slots do, by their stamps, but nobody compared them.

**Fix.** A node that is about to join without having reached any member lists the streams' slots, and reads the head of each
stream's last (`crates/stream/src/witness.rs`). If a stamp lies past the log's end, it exits and names the entry and the slot. The
listing goes by the bucket, since the lost entry may have opened a stream. A backup's catalog is at least as new as its slots,
so every whole backup still opens.

**A wrong turn.** The check first ran before admission, and asked the members itself whether any was running. That gave every join
one more round trip, and `ten_neighbours_cut_off_together_are_replaced_within_three_seconds` failed, at 2.91 s of 2.9. That
recovery takes 2.5 to 2.9 s by the phase of the probes, which the slower joins had shifted. Admission already knows whom it
reached, so the check moved there, and an ordinary join pays nothing.

**Cost.** A cold start lists `wal/` once and makes one get for each stream. A cluster whose last entry is lost, and named by a slot,
does not start until that entry is put back.

**What is left.** An entry that is lost with no slot cut under it, such as a drop on an idle cluster, leaves a bucket that is exactly
as it was before. An owner's WAL, at the level of 0.3.0, is not asked.
