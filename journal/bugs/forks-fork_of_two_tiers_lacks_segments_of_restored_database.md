# Fork of two tiers lacks segments of restored database

Found by an independent tester of 0.9.0.

**How it showed.** In every fork of a cluster with two tiers, a restored database cannot be read once its original has been dropped for good, though the source is sound.

**Cause.** `outline` in crates/backup/src/outline.rs takes `source.set_aside()` before it calls `list_far`. That listing leaves out what lies in the folder of a dropped database and sets it aside, too late. A snapshot lists only the main bucket, so nothing else has those segments, and they are in no loan.

**Fix.** `outline` goes through `Run::take`, as a backup does: landmarks, old manifests, both tiers and `needs`. It reads what it only lists from the source, and fails on any gap.

**Cost.** That of [the same fix](forks-fork_hides_damage_that_its_source_reports.md).

**Test.** `tests/bugs/forks/bug_fork_of_two_tiers_lacks_segments_of_restored_database.py`.
