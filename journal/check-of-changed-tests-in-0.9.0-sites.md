# A check of the changed tests of the standby, the store and the feed's judge

A model that wrote none of these changes read each against its form in 0.8.1, and ran the store's scripts on both releases.

| Test | Change | Verdict |
|---|---|---|
| `stranded/pending.rs`: the primary writes `a`, and then renames it to `b` | The stranded `a=1` stays, where nothing was expected | **Rightly changed.** That `a` is a new field, made after the old site's rename. The primary wrote the first `a`, so it outranks the stranded `b`. The old expectation lost a point, and a new line checks that a true clash is still set aside |
| The same test: `a=0` from before the rename, `a=1` from after it | `a=1,b=0`, where `a=0` was set aside | **Rightly changed.** Each value goes to its own field. The other expectations are untouched |
| `standby/full_standby_never_frees_its_disk` | It waits for a later row, and demands it | **Stricter.** The last look is still 44 s after the drop, and the database must still be gone. The old form would pass on a standby that only hides it |
| `store/first_ring_on_new_machines_founds_a_new_store`, `store/restarted_store_founded_by_mistake_serves_beside_the_older` | They no longer deleted 0.8.1's files in `/var/tmp` | **As strict on this release, but both then held on 0.8.1, which has the bugs.** Mended: the rig deletes those files again, and both show there. The second now checks only that no store is founded |
| `store/store_founded_by_mistake_serves_beside_the_older`, `store/replacement_takes_its_store_for_a_mistake` | They pass `--found` for the founding that they need | **Rightly changed,** with the same limits and verdicts. But 0.8.1 refuses the flag, so both failed there. Mended: they pass the variable, and hold on both releases |
| `known/empty_store_founds_second_cluster` | The empty store is told to found | **Rightly changed.** Without that the store would wait, and the node's own guard would not be tried |
| `histories.rs`: a first ring without its disks | It waits for `--found`, not for files to be deleted | **Stricter.** All three must name the flag and refuse the get, where two did, and the new store must lack the old key |
| The judge of feeds: a 410 | Excused if every disk was full and a node logged a shortening in that time. A lowering no longer excuses one | **Rightly changed.** `docs/feed.md` allowed it in 0.8.1 too. One full disk excuses nothing, nor does a shortage without that line in a log, and a doctored history checks both outcomes |

The last is a little wider than it need be. It excuses each cursor that had not caught up by the end of the whole fault, which includes the recovery, and not only by the last shortening.
It excuses no other status, and no line that is skipped or repeated.
