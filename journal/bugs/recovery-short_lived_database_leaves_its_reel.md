# A short-lived database's rows stayed in the past for half an hour

- **Found by** following a tester's lead: [another script's](recovery-backup_copies_database_that_was_dropped_for_good.md) control had once waited 300 s in vain.
- **How it showed:** in 4 of 20 runs of that control on 0.8.1, the dropped database's reel was still there after 150 s. In the others all was gone within 36 s.
- **A wrong guess:** the coordinator's patrol, which rests for 240 s. The segments always went in time.
- **Cause:** the janitor compared catalogs every 5 s, and took a database for dropped if the earlier one had it. One that came and went in between was in neither, so its reels waited
  for the next whole pass.
- **Fix:** it asks of each ID since the last look whether that is dropped. No cost.
- **Test:** `tests/bugs/recovery/bug_short_lived_database_leaves_its_reel.py`.
