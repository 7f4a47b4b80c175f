# The scripts that ran 0.6.0, 0.7.0 or 0.8.0

0.9.0 rolls only from 0.8.1, so no check may need another old binary. About 130 scripts did. This is the list for whoever checks the change.

## Deleted

| Script | Why |
|---|---|
| history/delayed_delete_through_a_node_of_0_6 | A fault of a node of 0.6.0, which announces no order |
| known/prepared_statement_between_older_nodes | A fault between two nodes of 0.6.0 |
| members/streams_are_handed_round_in_a_herd | Placement at level 67, where no node runs |
| past/delete_amid_the_raise_is_not_final_as_told | Needs a serving node below level 90. A migration raises the level before the node serves |
| rolling/delete_after_late_abandon_cannot_be_undone | Waits until a lowering has deleted the past, which only the one to 67 did |
| rolling/older_node_offers_undo_throughout_a_lowering | A fault of 0.8.0, in a lowering to 67 beside this release |
| rolling/restore_into_lowering_lacks_rows_of_older_writer | The same |
| store/merge_below_level_3_goes_by_dates | Needs a store that stays at level 2 under this release. No node joins on one, and a migration raises it |
| upgrade/repair_after_lowering_lists_newer_segments | Demands segments of format 2 after a lowering to 67 |

Also gone: the story `lineage` (its three failed seeds run `roll`), the story's demand that a view is refused before the raise (no row of 0.9.0 is a feature that a client asks for),
its demand that the store's level waits for the database's, the simulated race of a shared scan (level 67), and the simulation's test that a lowering ends a cursor, which now demands the opposite.

## Changed in more than the binary

| Scripts | Change |
|---|---|
| backup/no_way_back_after_raise | Goes back to 0.8.1, and demands that the view is kept. The step in which 0.6.0 stays out is gone. This build takes a backup after the lowering, as the manual says: without that, 0.8.1 refused to add to the backup from the higher level, which 0.7.0 had done |
| backup/no_way_back_from_partitions | Demands that the partitions are kept, where it waited for their undoing. "Newer" is above the previous release's level |
| backup/repair_replaces_sound_base_with_stale_one | The previous release repairs and starts, since only that needs the base |
| backup/postponed_move_ends_after_a_failed_backup | 0.8.0 joined a closed bucket. The script now deletes the mark, as if the backup could not put it, which its docstring named as the sibling |
| rolling/restores_to_one_time_differ_by_release, restore_after_abandoned_lowering_lacks_rows, upgrade/lowering_makes_deletes_final_unsaid | A refusal no longer passes. The second holds its lowering up with an export, since none waits for an undelete now |
| past/feed_owes_rows_across_pages_and_releases | It demanded that 0.8.0 hands a mark on. It now demands that 0.8.1 delivers the same rows |
| upgrade/roll_passes_release_that_changes_stored_views | [Rewritten](bugs/upgrade-roll_passes_release_that_changes_stored_views.md) |
| upgrade/one_older_node_turns_judge_off | The older binary is 0.8.1, and the nodes begin on a copy of it whose version is rewritten to 0.8.9. The roll must name the cause |
| upgrade/old_node_sleeps_across_migration | The sleeper is 0.8.1 at level 67, where it was 0.6.0 at level 32. A sleeper's WAL is left to the tests of `old_wals` |
| The three `past/feed_…` above and about a rollback, five of `standby/`, rolling/restores_to_one_time… | They first lower the level, so that the previous release can join |
| strain/…of_an_earlier_format… (two), rolling/deletes_before_the_raise_end_undo, rows_erased_before_the_raise_stay_in_the_past, verify_calls_bucket_damaged_after_a_raise, admitted/repair_takes_slots_of_history_that_restore_left | 0.8.1 lowers a cluster to 67 and writes the old data, and this build migrates it. Four million series are too many for an archive. The others need one once 0.8.1 is no longer the previous release |
| Three of `reports/` about older views, admitted/landmark_of_lost_generation_counts_for_the_next, recovery/bucket_restored_by_older_command_believes_in_its_past, past/upgrade_refuses_restores_that_worked, rolling/very_long_period_hides_earlier_final_retention | Start from archives that the true binaries wrote, by `record_level_94.py`. In the sixth, the row that must not expire is from 2200, and the rollup must have the four rows that the delete left |

The rest only run 0.8.1 where they ran an older release. Some of those were about a shortcoming of that older release beside a newer one, such as `history/…under_old_coordinator`,
`clients/backslash_forks_series_in_roll` and `disks/older_ring_keeps_deleted_keys…`. They keep their demands, but 0.8.1 may no longer give their triggers any force.
None of the moved scripts was run against the release that had its bug.
