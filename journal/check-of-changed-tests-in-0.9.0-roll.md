# A check of the tests that the roll from 0.8.1 changed

A reader who had written none of them compared the tests of 911dee82 with those of 2f2e6cfd. The verdicts are model-labelled. None was deleted without need. Eight were looser.

| Test | What it no longer demanded | State |
|---|---|---|
| upgrade/one_older_node_turns_judge_off | The bad release could not join beside a node labelled 0.8.0, so the script held with the judge off | Mended: the nodes begin on a copy labelled 0.8.9, and the roll must name the cause |
| `stored.py`, `releases.rs` | Every archive was migrated with consent to a loss | Mended: only those from before streams. Node's `migration.rs` still gives it to all, and all are of level 32 |
| The stories `lower` and `lower-amid-faults`, backup/no_way_back_from_partitions | That there was anything to undo | Mended: the script and the stories wait for a landmark, and the stories for bodies that are passed on, which are signed. A settlement would give up the past that the stories restore, so upgrade/lowering_under_a_final_retention_changes_figures has that |
| upgrade/refusals_for_the_level_turn_sound_release_back | No request is refused for the level at 94, so it is hollow | Mended: a unit test of that exemption in `door/src/traffic.rs` |
| rolling/verify_calls_bucket_damaged_after_a_raise | It verified before the new owners had swept | Mended: it verifies throughout the next 70 s |
| upgrade/roll_passes_release_that_changes_stored_views | A true change of meaning, where it now has a proxy's | Mended: upgrade/roll_passes_release_that_changes_a_quotient has a view that 0.8.1 made |
| backup/no_way_back_after_raise | That a release which is too old refuses every command, and changes nothing | Mended: backup/previous_release_changes_bucket_above_its_level |
| past/upgrade_refuses_restores_that_worked | The bucket of the row that has not expired | Mended |

Nobody has checked these mends. About 15 scripts about an older release's shortcomings keep their demands, but may have lost their triggers.

Found as strict: the replaced known/last_wal_object_lost_below_streams, the longer wait in `lost_past`, the retired rule of a claim, the four restaged races, the checker's judges, and the simulation's move to level 94.

standby/restored_site_cannot_rejoin failed once in four runs, on a starved machine. It backs up a running primary, so a cut can follow the backup, and a node whose folder has noted that now refuses the restored bucket.
It takes the manual's step and deletes `last-entry`. Its demands are unchanged.
