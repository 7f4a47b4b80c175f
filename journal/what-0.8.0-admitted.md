# What became of the faults that 0.8.0 admitted

A reader collected all that the journal and the manual of 0.8.0 admitted, and did not show to be fixed. The verdicts are model-labelled. Names such as `store/…` are scripts of
[tests/bugs](../tests/bugs/README.md). "Not reproduced" is no proof that a fault has gone.

| | Fault | Verdict | Evidence, and what is left |
|---|---|---|---|
| R1 | Last slot lost after a crash | fixed, but for a part that cannot be | admitted/{lost_slots_pass_for_the_end_of_their_stream,*landmark*,repair_calls_bucket_sound_without_sealed_slot,rollup_is_sealed_without_rows_of_sealed_slot} hold. Left: a crash within 0.75 s (2 s) of the slot, where nothing else names it, unless each write waited for a second object |
| R2 | Last WAL objects below streams | cannot be fixed without a backup | known/last_wal_object_lost_below_streams still shows. Run on 0.6.0: a write changes only its own object (and the heartbeat's count). With a backup: fixed, known/repair_leaves_last_wal_object_in_backup |
| R3 | Below store level 3 a merge goes by dates | fixed | store/merge_below_level_3_goes_by_dates holds. Not where no root leader of 0.8.1 had compared the group with the map before the loss, or for an empty object: dates still decide there (docs/store-design.md) |
| R4 | A first ring on empty folders founds a new store | open | Fixed on its own machines (store/first_ring_founds_a_new_store, store/first_ring_with_a_wrong_dir_founds_a_new_store) and once the other rings are heard (store/store_founded_by_mistake_serves_beside_the_older). store/first_ring_on_new_machines_founds_a_new_store still shows; its journal entry proves that a fix must change the documented first start or growth |
| R5 | A copy at the same address votes beside its original | fixed | disks/copy_at_the_same_address_votes_beside_its_original holds. Not in a group with a process of 0.8.0 or earlier, nor for a resumed snapshot of a machine's memory |
| R6 | Node on the old store after a move | fixed with --prepare | admitted/node_on_old_store_loses_writes_after_move holds. Without --prepare a move looks like a copy: by design, not run |
| R7 | Bucket goes back under a node | fixed in part | known/bucket_put_back_under_running_node, known/old_store_disks_are_believed and R1's scripts hold. Run: a bucket put back whole is refused by the node's last-entry. With no folder that has noted a later entry, nothing can tell |
| R8 | 0.7.0's sweep after a repair | cannot be fixed | It is in a released binary; guarded since 0.8.0 (sweep.rs, `released`). Not run |
| R9 | A stream that returns to a node is replayed out of order, on 0.7.0 | does not occur | No release has that cache, and nine staged runs showed nothing |
| R10 | The past is given up during an undelete | open | Fixed for --undo-space and a prompt standby: admitted/undo_space_leaves_undelete_half_done, admitted/promotion_leaves_undelete_half_done. A standby that needs over 20 s: open, admitted/promotion_leaves_slowly_copied_undelete_half_done. A store with under 16 MiB left gives the past up by design: not staged |
| R11 | Log's end lost with a split, merge or opening | fixed | admitted/{nodes_start_on_log_that_lost_a_split,lost_split_*,lost_merge_*,lost_opening_*}, backup/new_* hold. The 256 MiB bound at a start without landmarks: not tried |
| R12 | Repair gives up rows that exist | fixed | admitted/repair_of_lost_*, repair_gives_up_figures_that_backup_has hold. Run: from a backup that is ahead, repair takes the slots of shared entries only; the rest needs a restore |
| R13 | Backup takes an old manifest | fixed | admitted/backup_takes_old_manifest_over_its_good_one holds. The damaged pack did not occur |
| R14 | Old manifest believed in data of releases before 0.7.0 | open, not tried | backup/old_manifest_is_believed* hold for newer data. Those releases noted no progress, so by reading there is no witness |
| R15 | A request that is held up before it reaches a node counts as new | cannot be fixed | history/request_held_before_any_node_counts_as_new. It has the same bytes as a new one |
| R16 | In a roll from 0.6.0, a late delete or write wins over a later write | open | history/delayed_delete_through_a_node_of_0_6: the asked node's own binary lacks the guard. The late write was not staged |
| R17 | --accept-loss by 0.6.0, or without a ring that nobody names | open | Fixed for this release: disks/accept_loss_overrules_a_ring_that_it_does_not_name, store/fork_that_changes_more_seats_goes_unseen, store/ring_that_returns_before_a_loss_is_announced_is_mixed_in, disks/accept_loss_brings_back_keys_of_an_emptied_directory and ..._used_again. Left: a fork that overtakes and then begins another era (by reading); deleted keys where the move's target went back too; a loss that a 0.6.0 binary accepts, which no later release can change |
| R18 | A node and the store share one wrong clock | fixed | admitted/delete_goes_by_clock_that_node_doubts, admitted/unconfirmed_jump_of_clock_ends_undo_window. Once every machine is rebooted, a wrong clock and a long stop give the same readings. Refused lines were not tried |
| R19 | Input is misfiled with a success | fixed in part; the rest cannot be fixed | Fixed: reports/two_commands_stamp_readings_alike, reports/other_column_makes_fraction_thousands. A Telegraf with its own user_agent sends the same request as any client that means `auto`, and two stray quotes make the same bytes as one valid line: journal/bugs/public-telegraf_v3_unset_clock_lands_in_history.md, clients-stray_quote.md |
| R20 | INSERT rounds a long integer | fixed | reports/insert_rounds_long_integer |
| R21 | 0.5.0's copy takes the original's segment store | fixed | admitted/old_copy_takes_original_segment_store holds |
| R22 | Lost last entry undoes an order | fixed | admitted/{lost_last_entry_undoes_revocation,backup_of_lost_last_entry_undoes_revocation} hold. A restore now puts that landmark too (no script of its own) |
| R23 | A copy's old manifest shows deleted rows | fixed in part | Within the undo window: admitted/old_manifest_of_copy_shows_erased_rows holds. After it, for a copy that has flushed no rows since: open, admitted/old_manifest_of_copy_outlasts_undo_window |
| R24 | Deleted rows show after a repair | fixed | admitted/repair_shows_deleted_rows_of_a_merge_without_a_past (shows on 0.8.0, under --undo-window 0s), admitted/repair_puts_back_segment_that_erasure_emptied, backup/old_manifest_from_before_* |
| R25 | Erased data outstays its time with a standby | fixed | admitted/new_primary_keeps_erased_rows_of_a_copy, admitted/switch_leaves_dropped_field_in_the_past |
| R26 | Rejoin only lists stranded orders | by design | docs/standby.md. Not run |
| R27 | A restore lacks a dead writer's last writes | fixed | sites/restore_lacks_last_writes_of_dead_writer, rolling/restores_to_one_time_differ_by_release. A paused writer's time is refused: past/restore_lacks_writes_of_paused_writer |
| R28 | Prepared statement between nodes of 0.6.0 | cannot be fixed | Only released binaries take part in the script. Refusing beside an unreachable older node was built, and failed 479 of 613 sound runs in one planned stop (P7), so it was not kept: journal/open/known-prepared_statement_between_older_nodes.md |
| R29 | The same among new nodes | fixed | known/prepared_statement_outlives_planned_stop, _outlives_its_later_values and _resent_after_refusal; journal/prepared-values.md. No script joins a refusal and a leave in one run |
| R30 | A correlated aggregate loses its row | fixed | reports/outer_join_loses_count_of_no_rows, reports/count_of_no_rows_is_lost_beside_random (new). Nine forms with a further correlated subquery were run: all get 400, none is wrong |
| R31 | ROLLUP tells equal intervals apart | fixed | reports/grouping_sets_tell_equal_intervals_apart |
| R32 | Gap filling across a change of clocks | fixed | reports/gapfill_of_zoned_time_plus_days_leaves_gaps, answers/gapfill_by_computed_bounds_plus_days_leaves_gaps |
| R33 | InfluxQL differs from 1.6 | fixed | reports/influxql_divides_as_integers_beside_floats. `beside_influxdb.py names kinds` against 1.6.7, 1,122 statements: `host::field` agrees, and the 12 differences are documented ones (order of tied rows, abs over a subquery) |
| R34 | An abandoned first write outlives DROP MEASUREMENT | fixed | reports/abandoned_first_write_outlives_drop_measurement |
| R35 | A running statement keeps its schema | fixed in part; the rest by design | reports/running_select_shows_line_without_its_new_field, reports/running_sql_shows_line_without_its_new_field. Series with a new tag were written after the statement began, so it need not show them |
| R36 | Clocks hide rows that have not expired | fixed | admitted/new_machine_hides_rows_beside_one_that_knows. Not once every machine is rebooted. A clone, and a node that loses time, were not tried |
| R37 | Rollups' figures after an undelete or a restore | fixed | admitted/undelete_leaves_cut_bucket_wrong, known/restored_database_lacks_its_rollup, past/undelete_loses_bucket_that_final_delete_cut and past/restore_to_quiet_time_lacks_whole_rollup hold. Rows that had not been rolled up by a restore's time have no figures once a final retention has erased them |
| R38 | Db and an old db/autogen; default policy after an undrop | cannot be fixed | By reading, not run. Two databases store no common order of writes, so which came last is not known for stored points. The undrop takes an older node and an older coordinator, whose released code reads no note |
| R39 | Order of two values unknown | cannot be fixed | By reading: the lost segment alone had the order. Both values are kept; backup/repair_hides_* hold |
| R40 | FLOAT has 32 bits | fixed | `arrow_typeof(1::float)` is Float64, and Float32 in 0.8.0; postgres/sqlalchemy_over_asyncpg_saves_32_bits |
| R41 | A roll passes a bad release: amid overwrites that never rest, on machines that slow as much, or on a lone node | fixed in part | upgrade/lone_node_passes_a_release_that_stalls holds. Amid such overwrites the roll says that it cannot compare. No figure tells a slow release from machines that slow as much |
| R42 | One correction turns a sound release back | open | Fixed from level 91, and for deletes at every level. upgrade/one_correction_turns_sound_release_back is left |
| R43 | A resumed roll blames uneven load | fixed | fleet/resumed_roll_rejects_release_under_uneven_load |
| R44 | A given-up disk with rosters brings back its seats | fixed | store/given_up_disk_with_rosters_brings_back_its_seats holds |
| R45 | Requests failed during a lowering, on a crowded machine | not reproduced | A tester's 18,000 requests there and back failed none, nor did another's eight lowerings. Heavy load was not tried |
| R46 | Nine upgrade stories failed at once, on a crowded machine | not reproduced | Their seeds are in the release check |
| R47 | Writes timed out for 30 s after a healing, at a load of 86 | not reproduced | In 86 faults on 13 nodes and six cores, all served within 6.4 s of the end of any cut between nodes |
| R48 | Three requests failed as 150 processes lost a zone | not tried | |
| R49 | One `split` left no node serving for 31.5 s, in an earlier release | not reproduced | As R47, which had one such split |
| R50 | SIGTERM around a switch hangs | not reproduced | 6 runs with the signal 0 to 1.5 s into a switch: each answered 200 and exited in 3 s |
| R51 | Switch refused, standby did not catch up | fixed, probably | Two causes found and fixed by standby/switch_chokes_a_slow_link; the sighting itself cannot be tied to either |
| R52 | On 150 one-core machines a lost zone holds requests up for 5.3 s | not tried | It needs those machines |
| R53 | Below level 84, a rack without the store stops writes for 27 s | fixed | members/rack_with_coordinator_stops_writes_in_a_roll |
| R54 | A minority of an earlier release evicts the majority | not reproduced | Four cuts, with minorities of 0.6.0 and 0.7.0 |
| R55 | A large pattern cannot be stopped | fixed | stress/large_pattern_outlives_time_limit |
| R56 | Memory for databases, names, the log's tail, old indexes | fixed in part | strain/smallest_node_takes_more_*, strain/log_tail_grows_while_checkpoints_fail, strain/scan_of_an_earlier_format_passes_memory and strain/views_and_descriptions_add_to_a_full_tail hold. Open: strain/node_smaller_than_its_coordinator_passes_memory, strain/pinned_lists_of_tables_pass_memory, strain/rollup_of_an_earlier_format_passes_memory. The first format was not tried |
| R57 | Damage stops shards, a lowering or a standby | by design in part; rest open | Stopping is the alternative to a wrong answer, and repair lifts it (admitted/damage_to_any_object_*). Rot at a standby: open, standby/switch_passes_rotten_segment |
| R58 | A writer trims what it could not keep; verify skips the past | fixed | admitted/writer_trims_slots_that_it_could_not_keep, admitted/verify_passes_lost_reel, admitted/verify_passes_lost_segment_of_the_past |
| R59 | A young cursor gets 410 after a lost slot | fixed | admitted/young_cursor_is_too_old_after_lost_slot |
| R60 | The second volume that is put back exits | fixed | store/second_disk_that_is_put_back_exits, store/volume_is_refused_after_a_loss_of_nothing, and the six scripts of the two failed attempts hold. Below store level 3, or after a seat has passed, it still exits |
| R61 | An order starves under an older coordinator | fixed | erasing/order_starves_under_old_coordinator |
| R62 | A wide DELETE starves beside drops | fixed | erasing/wide_delete_starves_beside_drops. |
| R63 | Backup of S3 never finds rest below level 70; 20 tries on two tiers | fixed in part | Two tiers: backup/tiered_backup_never_catches_up_with_merges. Below level 70, or with keys that cannot write, there is no pin, and the command still fails with that reason: not staged again |
| R64 | Exports that break off | open | Eight databases' exports read at 50 KB/s for 28 s: two were broken off in 1 run of 3. With ten at 10 KB/s none was in 4 runs, and five were refused at the start. Too rare for a script. The fix needs a new message with the client's progress, and was not tried. The export on an older or unreachable node after a move was not tried |
| R65 | Others are held up | open (flood); the other three parts not tried | Six senders of new series on three nodes of 512 MiB, one run on a busy machine: another database's count took 5 ms in the median and 0.64 s at most, and none of 335 failed. No fix was tried. Orders in one batch with an unreadable table, later slots behind a contested batch, and the 504 after a missed trim were not run |
| R66 | Root from before a lowering asks for a newer release | open for older binaries | By reading, it needs a binary below the former level, so 0.8.1 cannot meet it yet. Not run |
| R67 | 0.5.0 can join later | fixed | `a_node_of_0_5_0_cannot_join_later`. Not under a coordinator of an earlier release |
| R68 | Queries that get 400 for memory | fixed in part | strain/latest_readings_of_millions_get_400 and strain/groups_by_several_tags_get_400 hold. Open: strain/later_branch_of_a_union_gets_400; last values beside other aggregates. Did not occur: 200,000 rows sorted by a text of 1 KB with 48 MiB got 200 |
| R69 | Valid SQL is refused | fixed | reports/subquery_in_values_is_an_internal_error, any_of_empty_list_is_refused, chart_of_rollup_by_date_trunc_is_refused; sliding frames: `a_course_over_a_sliding_frame_has_the_points_of_that_frame` (new) |
| R70 | 409 for restore and undelete at a standby | fixed | Run: both get 503 |
| R71 | A lowering is slow and takes more space | space: by design; speed and moves: open, no fix tried | tools/load/volume/lowering.py with 200,000 meters: 7 MB became 13 MB in 5.5 s and 6.7 s. The older format has no layout across series. Moves that put off its end were not run |
| R72 | Node on a copy is a member of the original for a moment | fixed in part | members/restored_copy_joins_quiet_original. A node that reaches no member cannot tell a copy from a dead cluster, and joins its own bucket: by design |
| R73 | A backup's pin keeps slots without a bound | fixed | `a_backups_pin_ends_once_it_keeps_too_many_bytes_of_slots` in crates/shard/tests/shard/pins.rs; not run on real processes, where it takes 16 GiB |
| R74 | Targets of speed are missed | not tried | The README has them |
