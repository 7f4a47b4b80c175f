# The feed delivered the newest rows of a final retention

- **Found by** an independent tester of the past.
- **It showed** for a minute after `retain --now`.
- **Cause.** It judged age only by the time for destroying, which lags.
- **Fix.** It heeds the shortening's bound at once. The clock of queries would have skipped live rows on a fast node.
- **Test.** `past/feed_delivers_recent_rows_of_final_retention`.
