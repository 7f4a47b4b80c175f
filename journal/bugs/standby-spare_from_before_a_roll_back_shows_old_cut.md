# A spare from before a roll back showed an old cut

- **Found by** a developer, by reading.
- **How it showed:** a standby that had run only 0.8.0 for a time, and lost `site/head`, answered without a row that it had shown. It was never released.
- **Cause:** 0.8.0 keeps no `site/spare`, and one of any age was believed.
- **Fix:** a standby's spare is void if the log has a later entry that the store dates more than 5 s after it. The node then exits, as without a spare. Cuts of those 5 s can still be missed.
- **Cost:** a listing and a get, only where the head is lost.
- **Test:** `tests/bugs/standby/bug_spare_from_before_a_roll_back_shows_old_cut.py`.
