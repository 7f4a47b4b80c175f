# A delete turned a sound release back, in a roll from 0.6.0 or 0.7.0

- **Found by** the release check. Its story `lower`, with seed 976987942, ended at the hold `answers` after a count had fallen from 341 to 330. That the checker had deleted those rows is inferred.
- **It showed** as a bad verdict after an operator deleted rows that the roll asks about.
- **Cause.** The judge learned of deletes from the feed, which those levels lack.
- **Fix.** It reads them from `system.audit`, as it does drops, at every level. Only one whose times meet the question's ends it, so a job that deletes old rows excuses no wrong owner. The feed's case for deletes is gone.
- **Test.** `upgrade/delete_below_the_feed_turns_sound_release_back`.
