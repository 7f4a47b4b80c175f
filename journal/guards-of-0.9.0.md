# Scripts of 0.9.0 that guard a change, and showed no bug

| Script | Guards |
|---|---|
| admitted/verify_raises_a_false_alarm, verify_raises_a_false_alarm_after_a_switch | That the new look for [holes in the past](bugs/admitted-verify_passes_lost_contents_or_kept_manifest.md) calls no sound bucket damaged |
| admitted/old_manifest_outlasts_a_roll | [Landmarks](shard-landmarks.md) through a raise, a lowering and a second raise |
| upgrade/lowering_under_a_final_retention_changes_figures | The undoing of [settlements](settlements.md) |
| rolling/way_back_gives_up_the_past_and_the_standby | [The way back](rolling-from-one-release.md) |
| backup/previous_release_changes_bucket_above_its_level | That 0.8.1 keeps out of a bucket and a backup at this level |
| upgrade/roll_loses_rows_of_an_old_wal | [A takeover without a replay](takeover-without-replay.md) |

## The 33 scripts that were lost

They were on a branch that did not outlast 0.8.1, and none could be recovered. They showed 6 losses and 12 wrong answers. Their names are not known, but their subjects were in
[the list of siblings](open/siblings-of-the-fixes-in-0.8.1.md). Every loss, leak and wrong answer of that list that needs no older release now has a script or an open entry, except two:
a restore that is short if a pause's note is late, which was changed in code without a script, and a lost leftover inside a volume, which two tries did not reproduce. How many of the 18 those cover cannot be told.
