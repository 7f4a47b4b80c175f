# Insert under a rate stops halfway every time

- **Found by** an independent tester of 0.9.0.
- **How it showed:** under a token's limit of 10,000 points a second, an `INSERT` of 300,000 rows is left half done with 504, however often and late it is sent again.
- **Cause:** each piece of a statement was judged by itself, and gave up on a debt of over 3 s, which the piece before had just made.
- **Fix:** only a request's first piece can be refused, and the others run up the token's debt. A load, which has no end that is known, waits for each frame as long as the debt lasts.
- **Rejected:** having a statement's pieces wait too. At a low rate that would hold its query's place and spool for hours.
- **Cost:** a statement is written at full speed, like one large write.
- **Tests:** `tests/bugs/guards/bug_insert_under_a_rate_stops_halfway_every_time.py`.
