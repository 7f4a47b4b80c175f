# Promoted full standby lacks segments

Script: `tests/bugs/standby/bug_promoted_full_standby_lacks_segments.py`. Found by the tester of the fixes to sites and connections.

## How it showed

A full standby that is promoted after a final drop has a database without segments. Its backups fail, and the old site empties itself and never rejoins.

While the standby is full, the primary runs `database drop bulk --now` and is killed. The standby gets room and is promoted. The old site starts again and is
told to rejoin. In the control the drop is without `--now`.

It shows always. In 0.8.0 the database is whole, and both commands succeed.

## Cause

`delete_destroyed` (crates/standby/src/mirror/room.rs) deletes segments of the shown cut and records that nowhere. `promote` (mirror/take_over.rs) lays that cut
out with the database still in it.
