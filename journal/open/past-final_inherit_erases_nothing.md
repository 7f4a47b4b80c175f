# `table retain inherit --now` calls itself final and erases nothing

- **Found by** an independent tester of the core. 0.8.0 has it too.
- **It shows** while a shorter period of the database can be undone. A restore, the feed and a longer period all show the rows that the command said it had removed for good.
- **Cause.** The answer counts the pending period of the database, and the change goes by the stored one.
