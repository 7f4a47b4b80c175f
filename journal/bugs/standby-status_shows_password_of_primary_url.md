# A standby showed the password in its primary's URL

- **Found by** a tester of rights, by reading.
- **How it showed:** any token could read it in `primary_urls`.
- **Cause:** the URL was stored and shown as given.
- **Fix:** user and password are taken out of the head, the status and errors of lookups. `--help` hides the variable's value.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_status_shows_password_of_primary_url.py`.
