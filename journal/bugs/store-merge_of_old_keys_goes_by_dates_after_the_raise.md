# After the raise to level 3, old keys were still merged by their dates

- **Found by** a model's reading of what outlasts a roll.
- **How it showed:** 0.6.0 had moved keys, and put them again, and 0.8.0 had raised the store. After `--accept-loss` under 0.8.1, 6 of 12 had their first values, which a fast clock had dated.
- **Cause:** the root leader [attested](store-merge_below_level_3_goes_by_dates.md) the groups only at level 2. A store that an earlier release had raised never was, and its objects from before have no edition.
- **Fix:** it attests them at level 3 too. So the upgrade itself compares every group with the map, and notes that. It also finds a group that went back under 0.5.0, which is then not attested.
- **Limits:** disks that were lost before the upgrade, for which that entry has the proof, and empty objects.
- **Cost:** one reading of each group's keys and one entry, once in each era of the root group. 0.8.1 keeps and uses the note.
- **Test:** `tests/bugs/store/bug_merge_of_old_keys_goes_by_dates_after_the_raise.py`.
