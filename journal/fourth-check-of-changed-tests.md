# A fourth check of changed tests

Each test, script, rig, checker, simulation and CI file that existed at 4e38845c and had changed by f2f07642 was compared with its old form. So was each newer script with the commit that added it, and each of
196 scripts with its tester's original. The verdicts are model-labelled, by an independent reader, and from reading except where a run is named. No test was removed, no count of seeds was lowered, and no
script that had to pass joined `open.txt`.

## These accept something new

| Test | Change | Verdict |
|---|---|---|
| The simulator's restores | One that is refused for a late cut is sent again, for the later time that the refusal offers | Looser, as the newly documented refusal needs. It first excused any such refusal. Now it does so only if the harness saw no cut stored from a second before the earlier offer until the time asked for. It does not try the earlier offer |
| The simulator's store | It says that it has no bulk delete | Easier, rightly: it charged a delay for each key to one request's patience, which [no real store does](simulated-bulk-deletes.md). Faults, seeds and limits are the same. The simulation no longer runs the bulk branch of `delete_all` |
| `postgres/rank_or_count_over_bound_integer_keeps_fraction` | `word / $1` must keep its fraction, where the tester demanded that it drop it | Another answer, as exact. asyncpg sends 1000 and 1000.0 alike, and the manual now says so. The case was first just removed. It is back, with one for the cast |
| `admitted/promotion_leaves_undelete_half_done` | It waits 60 s for 8 and for 10, and stalls puts for gets | Stricter in its verdict, looser in its limits and its fault. See below |
| `recovery/full_place_never_drops_its_dates` | Each backup waits until the bucket holds one table | An easier workload, rightly: it is the one that its header states. Before, two backups did not always fit on the disk. The verdict is the same, and a run on 0.8.0 shows the bug |

## As strict, or stricter

| Test | Change |
|---|---|
| `admitted/each_object.py`, `rolling/restores_to_one_time_differ_by_release`, `windlass-check sites` | Stricter: their excuses are narrowed, as [the third check](third-check-of-changed-tests.md) now says |
| `backup/old_manifest_from_before_a_merge_and_a_deletion` | Stricter: a warning no longer excuses deleted rows that come back |
| `strain/latest_readings_of_millions_get_400` | Stricter: every value is checked, in five forms. The `UNION ALL` moved unchanged to an open script. Its queries had got 150 s for 120, and have 120 again |
| `admitted/young_cursor_is_too_old_after_lost_slot` | Stricter: a 500 passes only if `verify` fails too, and the rows come once the slot is back. Its set-up waits the same 40 s, but only for the earlier slots, since the lost one now keeps its place. A run on 0.8.0 shows the bug |
| `disks/cordon_fills_a_full_disk_to_its_last_byte` | Stricter, as the second check found, and unchanged since |
| `lowering_beside_restores_and_feeds_keeps_every_promise` | Stricter: the old 16 seeds and 32 more, with a floor of 1,000 rows for 300. One restored table is still enough |
| `SmallDisk::fill_but_for` | As strict: it leaves the same room, without first taking all of it. No assertion has changed |
| `a_second_run_copies_only_what_is_new…` | As strict: it demands the new key of a move, and all else must be equal |
| The shard's tests of scans | As strict: a method has a new name, and one look at it reads the count that it waited for |
| `.ci/run` | As strict: the same steps, side by side. The two runs of `faults` have 60 minutes each, for 120 together |
| `their_bytes_never_change`, `postgres/long_numeric_overflows_beside_a_large_one`, `postgres/rounded_mean_of_quotients_is_refused_beside_a_mean`, `reports/export_cut_in_a_value_saves_it_short`, three scripts of `strain` | More cases or demands |
| `cluster.py`, and the rigs of `past`, `postgres`, `standby` and `strain` | New functions, and arguments whose defaults are the old values |
| `heavy.txt`, `open.txt` | Only new scripts are added. Six left `open.txt`, and must pass |

## The promotion amid an undelete

The original also held if no row came back, and on the fixed build it holds in just that way, with 0 of 70,000 rows. The rewrite demands a standby that shows half, and then every row, without a second `undelete`.
A run on 0.8.0 shows the bug.

- The last wait had to grow. On a busy machine the promoted site took 12, 17 and 19 s, and a run with 10 s failed. PA7 names no time.
- The first wait is set-up, and took 0.3 s.
- With gets stalled the standby cannot copy the past. That case is not fixed, and is the open `admitted/promotion_leaves_slowly_copied_undelete_half_done`.
