# A repair after a lowering lists newer segments

Script: `tests/bugs/upgrade/bug_repair_after_lowering_lists_newer_segments.py`. Found by an independent test of the way back.

If a manifest is lost before the rewritten segments are swept, `find_parts` in `crates/shard/src/audit/rebuild.rs` lists those of format 3, in a manifest of level 80, at level 67.
The answers were right, but only because 0.7.0 carries the unfinished readers. No fix has been tried. The repair should prefer the rewritten segments, and rewrite any newer one that it needs.
