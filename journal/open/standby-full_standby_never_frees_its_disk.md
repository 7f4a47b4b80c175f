# A full standby never frees its disk

Script: `tests/bugs/standby/bug_full_standby_never_frees_its_disk.py`. Found by an independent tester of the standby.

A drop comes in a cut, which a full store refuses, and the sweep waits for a cut. Making `site/` vital would not do, since a cut has slots too.

**Attempt, taken back.** A full standby deleted the segments of databases that the primary's next cut lacks. The script held. But the shown cut was then no longer
whole, and a promotion [lost rows of a restored copy](../bugs/standby-full_standby_deletes_segments_of_new_copy.md) and
[left a database without segments](../bugs/standby-promoted_full_standby_lacks_segments.md). A fix must note in the head what it has given up, for a promotion to drop.
