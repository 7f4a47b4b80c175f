# A spare from before a roll back called a standby the primary

- **Found by** a developer, by reading.
- **How it showed:** at a site that had handed over under 0.8.0 and lost `site/head`, a node neither came up nor exited. It was never released.
- **Cause:** the spare was from the site's time as the primary, and the head was put back from it.
- **Fix:** a primary's spare is void if the store has a later copy of a manifest, which only a standby puts. The node exits, and names the way out.
- **Cost:** a listing, only where the head is lost.
- **Test:** `tests/bugs/standby/bug_spare_from_before_a_roll_back_makes_standby_a_primary.py`.
