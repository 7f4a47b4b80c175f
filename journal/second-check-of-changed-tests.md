# A second check of changed tests

The first table covers 2cb9d593..761009aa, and the last edits before that to `lost_past.rs` and to the test of freeing expired rows.
The verdicts are model-labelled, by an independent reader, and from reading alone: nothing was built or run.

| Commit | Test | Verdict | Reason |
|---|---|---|---|
| Probe a write before its turn… | `history/late_half_close_gets_no_answer` | Loosened, then mended | It pauses the store in place of the node. A write that has not begun at a late half-close is dropped again, and 0.8.0 promised an answer. The old case is back, as an open bug |
| Move the guard of revocations… | `rights/token_outlives_revocation_at_a_wait` | Loosened, then mostly mended | Its six Flight cases were not in the new test. See below |
| Name a damaged version of a manifest… | `erasing.rs`, expired rows | **Loosened** | Rows 100 s apart became 1 s apart, to meet the bound. The manual now names the estimate, and this test no longer bounds sparse rows. Only space is at stake |
| Time a restore into an outage… | The history checker | Too wide, then mended | The check asked more than 0.8.0 promises, but the excuse outlasted the recovery by 3 s. "End the checker's allowance…" ends it once all serve |
| Keep a full standby's cut whole… | `standby/promotion_hangs_on_lost_manifest` | Verdict as strict, last step looser | It waits up to 90 s after the repair, and deletes under another prefix. Mended since: it demands a key to delete |
| Quote the default in the control… | `postgres/bound_default_turns_integers_into_decimals` | As strict | But the old control showed faults of `coalesce(unsigned, 0)`, which are now a known issue with a script |
| Expect a delimiter that ends only the rows… | `reports/asset_file_with_trailing_delimiter_is_refused` | Rightly changed | It looks like a stray delimiter, so nothing may be saved |
| Let the simulation free keys… | `check_freed_keys` | Rightly changed | A leaving node looks for the pack, as in 0.8.0, the manual and the model |
| Record a lost slot as a gap… | `Sim::mend`, the feed's test | Rightly changed | The same error and rows are demanded, and also that no slot stays |
| Expect views that go by place…; Name the functions when a join… | `round_trips.rs` | Rightly changed | Right answers replace two refusals. `DISTINCT ON (1) *` left the list, is refused, and has a script |
| Have the cordon's script fill the disk… | `disks/cordon_fills_a_full_disk_to_its_last_byte` | Stricter | More puts, with the same limits and verdict |
| Know old manifests by their versions… | `lost_past.rs` | Rightly changed | A lost table of contents has no known key, so its folder is named. The excuse needlessly covers a halved one too |
| Several, of the store | `restarts.pml`, `seating.rs`, `full.rs` | Rightly changed | More faults and layouts. The tests of full disks now all name zones |
| Expect the head's spare… | `sites.rs` | As strict | It names the keys |
| The rest | | As strict | New cases, moves, and mended calls |

## Later changes, and a second reading

This covers every change to an existing test in 761009aa..ffa32a11, which is three scripts and `open.txt`. The last three rows are of earlier changes.

| Commit | Test | Verdict | Reason |
|---|---|---|---|
| Accept a refusal for a bucket… | `past/restore_takes_later_writes_for_plain_delete` | **Loosened** | It demanded the right figures, which by its own account 0.8.0 gives. A 409 that names the cause now passes, a case that the manual gained with the fix. Wrong figures still fail, and the control must get a copy. No open script keeps the old demand |
| Have a control put replaced disks back… | `store/volumes_put_back_after_a_roll_undo_puts` | Rightly changed | The control deletes the rosters, as `store.md` says. The trigger meets that step only in new folders, and the verdict is the same |
| Put back the cases… | `history/late_half_close_at_stalled_node_gets_no_answer` | Mends the test | It has the old script's steps and verdict. The bug is open, and is a known issue |
| The same | `test_flight_revocation.py` | Mostly mends | Six tickets must fail once revoked, and succeed otherwise. But `system.audit` is not compared, the revoked `DELETE` has no row to hit, and the control need not change the state |
| The same | `standby/promotion_hangs_on_lost_manifest` | Stricter, mends in part | It demands a manifest to lose. The wait of up to 90 s after the repair stays |
| Several | `tests/bugs/open.txt` | Now current | 34 scripts left it and must now pass. 13 joined it |
| Expect a delimiter that ends only the rows… | `reports/asset_file_with_trailing_delimiter_is_refused` | Rightly changed | One of four cases went from saved to refused, as `assets.md` says, and each has one exact outcome. Its header still promises the rule for other files, which may have such rows |
| Let a store's memo, word and vote… | `ONE_HOLDER` in `models/cases.txt` | As strict | It narrows only cases that must find a loss, so they must find it without the new faults. The case that must hold has all faults |
| Ask apart which store process may lead… | `seating.rs`, a dead process's seats | Rightly changed | The two new layouts are crowded from the start, so "none is crowded" became "as crowded as before". The four old layouts could have kept the absolute check |

## Promises that are weaker than in 0.8.0

Since this reading, the rollup's bucket, the rows of an undrop, the minute's bytes, the depth of subqueries and the expired quarter have been mended.

| Page | What it now allows |
|---|---|
| `past.md` | A restored rollup's bucket with later writes, or none (P8). 409 for some restores that 0.8.0 answered. A consumer that must query rows which an undrop brings back (P9), though the feed now tells it of them. A minute's bytes that outlast `retain --now` |
| `http-api.md` | No answer for some clients that close only their sending side |
| `sql.md`, `influxql.md` | A new field ends a running query. Subqueries nest about 18 deep, not 50. Finding all matches may take only 5 s |
| `assets.md` | 400 for some views that 0.8.0 stored |
| `shards.md` | The expired quarter of a segment is an estimate |
| `store.md` | More conditions on a restart beside one peer |
