# A woken node took a lost entry for the log's end

Script: `tests/bugs/catalog/bug_paused_node_forks_log_at_lost_entry.py`. Found by an independent test of the catalog's log,
before this round's fixes. [The family](catalog-packing_frees_entries_before_the_raise.md).

**How it showed.** The first entry that a paused node lacked was removed. The node woke, denied a table with acknowledged rows,
and committed a second entry of that number.

**Cause.** Only a start looked for keys past the empty one.

**Fix.** `crates/log/src/tail/hole.rs`. A read that begins 250 ms or more after the last good one also gets the key after the empty
one, side by side. After 5 s it lists all later keys instead. If one exists, and the empty key has neither been filled meanwhile
nor packed, the read fails and the members are asked to put the entry back. If it has been packed, the node reads the pack, which
also covers the loss of a key that was kept for an evicted node. A node that has not read the tail for a second reads it before it
puts an entry.

The listing passes over keys that are not in the form of an entry's. Such a key already kept nodes from starting, and would now have
stopped running ones after an outage.

**Rejected.** A listing with every read needs no timer, but on S3 it costs as much as a put, before every acknowledgement. A
third get with every read would add half to the busiest key's load. The timer leaves this case: two entries are put, and the first
is lost, within 250 ms, or two in a row are lost within 5 s, and the node hears no push.

**Cost.** One more get for each read of an idle node, and no latency. No format changes.

**Tests.** The script, and `a_node_that_was_away_takes_no_hole_for_the_end` in `crates/log/tests/log/damage.rs`.
