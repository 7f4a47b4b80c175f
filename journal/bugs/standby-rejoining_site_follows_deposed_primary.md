# A rejoining site followed the deposed primary

- **Found by** a tester of the standby, by reading.
- **How it showed:** it showed stranded rows, and none of the new primary's.
- **Cause:** it fell back to `--standby-of` while it had no cut by which to tell the two apart.
- **Fix:** after a rejoin, that setting counts again only once there is a cut.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoining_site_follows_deposed_primary.py`.
