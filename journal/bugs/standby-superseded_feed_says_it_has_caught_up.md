# A superseded site's feed said that it had caught up

- **Found by** a tester of the standby, by reading.
- **How it showed:** a consumer never got the new primary's rows.
- **Cause:** only a standby refused the feed.
- **Fix:** it gives what it has, and then 503.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_superseded_feed_says_it_has_caught_up.py`.
