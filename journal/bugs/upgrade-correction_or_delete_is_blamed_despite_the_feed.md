# A correction or a delete was blamed on a sound release, though the feed showed it

- **Found by** a new attempt at [the bug that was held to have no fix](upgrade-one_correction_turns_sound_release_back.md).
- **It showed** as a roll from 0.8.0 that was turned back for wrong answers.
- **Cause.** The judge went by answers alone, in which one correction and a wrong owner look the same.
- **Fix.** It takes a cursor of the feed for each question in each window. Where an answer has changed, it reads from the last window in which that had not. A row of the asked field and span counts as an overwrite, and a delete or undelete ends the question. It costs up to 24 requests a window, and a filtered read of the feed while an answer differs. A release whose parser misfiles a late line into just the asked table, field and span now passes, as one that misfiles any other line always did.
- **Test.** `upgrade/correction_or_delete_is_blamed_despite_the_feed`.
