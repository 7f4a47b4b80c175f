# A third check of changed tests

Each test, script, rig and checker that existed at 314731d2 and has changed since was compared with its old form, by reading. The verdicts are model-labelled, by the fixer of the bundled store. They are
independent but for the last row. No test was removed, and no limit, time-out or count of seeds was lowered.

## These accept something new

| Test | Change | Verdict |
|---|---|---|
| `rolling/restores_to_one_time_differ_by_release` | A refusal that names 0.8.0 passes | Looser: it holds though 0.8.0's copy can lack rows that a later one has. It also demands more: a quiet database is restored, and all 20 rows after the roll |
| `windlass-check sites` | A standby loses objects, and an error may name them | A new fault with its excuse. That is wider than its comment: it holds at both sites, and until the old primary follows again. Two more kinds of fault also make each old kind rarer |
| The simulator's consumers | A 410 is excused once a lowering has ended the past | As documented. Only the demand that the last query's rows were delivered is waived, and only for such a feed |
| `windlass-check faults` | It puts back a garbled slot that was trimmed | As strict. It ended the excuse for a slot that it had left lost |
| `access/slow_store_fails_token_write` | Pauses between the six tries | As strict: both tokens get them, and the bound is the same |

Two of these have been narrowed since, as [the fourth check](fourth-check-of-changed-tests.md) found:

- The roll's restores: only the newer node may refuse, in exact words and leaving no database, and only if 0.8.0's copy lacks rows.
- `windlass-check sites`: only the site that lost an object may name it, and only for a request sent before the switch returned.

## As strict, or stricter

| Test | Change |
|---|---|
| `expired_rows_are_freed_no_sooner_and_no_later_than_is_documented` | Sparse rows, as the second check asked, with the same bounds. They take the place of the even ones |
| `bad_arguments_are_named` | A key that is now answered, and tested in `rewrites.rs`, gives way to one that is still refused |
| The random story of restores, the combined seeds and `.ci/run` | The old runs stay, and others come on top |
| `answers/default_makes_unsigned_field_a_decimal`, `past/feed_of_database_refuses_bitwise_condition`, `postgres/mean_with_bound_decimal_default_never_runs`, `reports/export_cut_in_a_value_saves_it_short`, three scripts of `strain`, `Jdbc.java` | More cases or demands |
| `postgres/pooled_portal_gets_other_types_than_described`, `the_resident_size_follows_what_is_touched` | Code has moved |
| `limits_bind_only_what_is_new`, `no_value_or_message_panics`, the store's tests of backups | New fields are filled in |
| `heavy.txt` | Only new scripts are added |
| `store/first_ring_on_new_machines_founds_a_new_store`, and the store's rig | The machine's reminders are deleted, so that the script still shows its bug |

## The guard of the past's objects

`admitted/damage_to_any_object_of_past` failed in one run of the gate. Its restore mostly needs no reel. In that run it did, and it failed and named the reel after the repair too, as
[the manual](../docs/operate/damage.md) says, since no backup has the past. The guard accepts that one refusal, so its verdict is looser. It still meets that case only by chance.

It has been narrowed since. After a repair only a `restore` that exits with an error may name the object, and not a query of the copy. A folder may stand for the key only in such an error, and only if its table of contents is lost.
