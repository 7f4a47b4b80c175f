# The scrub of a copy frees a volume that its past needs

Script: `tests/bugs/recovery/bug_scrub_of_copy_frees_volume_that_its_past_needs.py`. Found by the tester of the operator's tools.

## How it showed

In a restored copy with a long history, a `delete --now` destroys the way back from an earlier delete that was offered a day's undo. A random run with volumes
met it as a restore that never ended, and that then held up a lowering.

A database with a volume is restored, and the source is dropped with `--now`. In the copy one device is deleted by mistake, and an hour of another with `--now`.
Once the past is scrubbed, the mistake is taken back on a node whose cache lacks the volume. In the control the source is kept.

## Cause

`needed` (crates/shard/src/past/loans.rs:56) applies the stand-ins before it collects keys. That puts a volume's contents in its place if any of them has a
stand-in (lists.rs:143), so the volume's own key is left out, and the janitor deletes it. But the copy's kept manifests still name only the volume, and every
graft has to read it again (graft.rs:38).
