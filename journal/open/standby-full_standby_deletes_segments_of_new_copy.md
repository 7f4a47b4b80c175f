# Full standby deletes segments of new copy

Script: `tests/bugs/standby/bug_full_standby_deletes_segments_of_new_copy.py`. Found by the tester of the fixes to sites and connections.

## How it showed

A full standby deletes its only copy of rows that the primary still has in a restored database. A promotion then loses them, however old they are.

While the standby is full, the primary runs `restore --db bulk --as mended` and `database drop bulk --now`. The primary is lost, and the standby gets room and
is promoted. In the control `bulk` is not dropped.

It shows always. Release 0.8.0 keeps the rows.

## Cause

`delete_destroyed` (crates/standby/src/mirror/room.rs) spares only the segments that other databases list in the shown cut. A copy that was restored after that
cut shares them too, and is only in the offered one.
