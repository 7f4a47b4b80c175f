# On a full store, a shared segment kept a dropped table's later ones

Script: `tests/bugs/recovery/bug_full_disk_keeps_segments_behind_a_shared_one.py`. Named by the independent tester who found [its sibling](recovery-full_disk_keeps_dropped_table_beside_another.md), and then shown by this script.

**How it showed.** A dropped table's oldest segment also had a row of another table. None of its 38 MiB was freed, and writes stayed refused. 0.8.0 does the same.

**Cause.** `reclaim` goes from the oldest segment, and waited for room to rewrite that.

**Fix.** Once a rewrite has been refused, the pass only unlists. The next pass has the room which that has made.

**Cost.** None.

**Tests.** The script.
