# The repair of a copy's volume gives up intact segments

Script: `tests/bugs/recovery/bug_repair_of_copys_volume_gives_up_intact_segments.py`. Found by the tester of the operator's tools.

## How it showed

For a lost volume of a restored copy, `repair` gives up all the segments that it listed, though they are intact in the bucket, and calls the bucket sound. It
was found by reading. The copy kept 21,186 of 36,764 rows.

A database with a volume is restored, and the source is dropped. The volume is then lost, and repaired with `--accept-loss`. The control drops the copy and
keeps the source, and the same repair loses nothing.

## Cause

`contents` (crates/shard/src/audit/rebuild.rs:265) has `find_parts` look only in the folders of the copy's own shards, and the segments lie in the source's. So
nothing takes the volume's place. The only doubt that is printed is the control's too, about segments that were lost together with it.
