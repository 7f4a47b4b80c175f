# Testing upgrades without 0.3.0 and 0.4.0 running

**The problem.** 0.7.0 runs only from level 67, and rolls from 0.5.0 and 0.6.0. About 85 bug scripts, a cluster test and five of the checker's stories started 0.3.0 or 0.4.0.
They did so for three reasons: to have old data, an older member, or a level that can rise. All three releases that are left have one level.

## The choice

| A test needs | It gets |
|---|---|
| Old data | An archive of [tests/stored](../tests/stored/README.md), which the true binaries wrote |
| An older member | 0.5.0 or 0.6.0 |
| A raise | The next level: this build with its unfinished formats |

Variables name a release, as in `WINDLASS_0_5_BINARY`. They were `LAST`, `OLD` and `OLDER`, whose meaning moves with each release. A script about a fault of 0.5.0 would then
have gone on holding against 0.6.0, for no reason. Now it fails when its release leaves the window, and somebody has to decide.

| Option for old data | Result |
|---|---|
| The store's folders, as for each release | 2.3 to 2.6 MB each, of which 1.5 MB is the random bytes of three reserves. They open only on the bundled store |
| A bucket's objects | 1 to 38 kB each. They also go into MinIO, and a script can damage them before the first start. Chosen |
| One bucket of level 32, on which 0.6.0 runs during the test | Rejected on paper: it ends when 0.6.0 leaves the window |
| Buckets that the unreleased 0.7.0 wrote at level 32, with its marks and notes of progress | Rejected: no user has one |

## Retired scripts

Each ran this release as the writer of an owner's WAL, or tested code for a live node of 0.3.0. That code is gone.

| Script | Was | Its code | What stands in its place |
|---|---|---|---|
| `known/late_write_wins_below_streams` | Fixed | `shard/src/write.rs` | `known/write_after_its_504`, on a stream |
| `known/late_delete_wins_below_streams` | Fixed | `shard/src/write.rs` | `history/delayed_delete`, on a stream |
| `known/owner_crash_gives_504_below_streams` | Fixed | `ingest/src/owner_wal.rs`, inquests | `known/writer_failure_gives_504_elsewhere`, and the checker's kills |
| `backup/old_manifest_is_believed_beside_old_coordinator` | Fixed | `shard/src/wal/progress.rs` | `backup/old_manifest_is_believed_below_streams` |
| `known/late_wal_object_lost_unnoticed` | Fixed | The marks of `shard/src/wal/writer.rs`, which no release wrote | `known/last_slot_lost_unnoticed`, on a stream |
| `known/slow_reads_stop_writes_below_streams` | Open | `shard/src/write.rs` | Nothing |
| `known/planned_move_from_unreachable_old_node_gives_504` | Open | `src/upgrade/last_verdicts.rs` | `known/planned_move_from_old_node_gives_504` |

**What remains true of old buckets.** If the nodes of an earlier release crash below streams, and the store then loses one of the last eight objects of a WAL, [nothing can tell](bugs/known-last_wal_object_lost_below_streams.md): an ordinary
crash leaves the same bucket. Nor does such a bucket record how far a manifest had come, so an old copy or a lost folder is noticed only after the migration. Nodes that are stopped in good order leave no WAL to lose.

## Ports that changed more than a binary

| Scripts | Now |
|---|---|
| `backup/`: `lost_end_leaves_no_way_to_start`, `new_database_replays_wal_of_a_lost_one`, `new_database_shows_lost_rows_where_repair_refuses`, `new_field_shows_wal_of_a_lost_one`, `wal_of_a_lost_run_overwrites_new_writes`, `rebuilt_manifest_skips_rows_that_wal_has`, `old_backup_forgets_its_copy`; `writes/wal_end_trusts_listing`; `access/old_autogen_*`; `store/disk_returns_after_a_loss_at_level_one` | The steps before the damage are recorded. The damage and the verdict are the same |
| `backup/lost_shard_folder_is_empty_below_streams`, `backup/old_manifest_is_believed_below_streams`, `access/drop_below_level_keeps_grants` | The same damage or drop, after the migration |
| `catalog/packing_frees_entries_before_the_raise` | It tests the cause, since no node of this release can sleep below the level: no entry from before the raise is packed or freed |
| `catalog/late_put_undoes_acknowledged_order`, `upgrade/slow_delete_stops_other_databases` | At the present level |
| `upgrade/stand_in_hold_is_lost_in_rollback` | The earlier release must see the hold, and the level must stay when the nodes go forward again |

The other scripts of `upgrade/` roll from 0.6.0 to this build, and those about the level to the next one.

**Wrong guesses.** The script of the lost folder first killed the node at once, and showed the bug as soon as no owner noted its progress below streams. The coordinator records a migrated shard
about a second after its claim, and until then the bucket is as blind as before the migration. The original waited for the WAL's trim, which followed its note, so the port waits for that record, for up to 10 s.

The packing script first looked only for freed keys, and held on 0.5.0, which has the bug. A coordinator that has only just started frees nothing, but it does pack.

## The checker

It no longer lets a write through an old node take effect twice, and no longer leaves out contested erasures and renames while the level is old. `roll` asks for the next level's rehearsal as its gated feature. The shorter limit on a recovery
now holds in every story that starts from this build. The excuses for the bugs of 0.5.0 stay in `lineage`, until this build first starts.
