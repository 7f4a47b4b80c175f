# Dropped namesakes use up a database's deletions in force

- **Found by** an independent tester of the past and the feed. 0.8.0 does not have it.
- **It shows** after a job has dropped a table 300 times. The 67th final delete gets 503 until the others are retired, where a table may have 1,000.
- **Cause.** `write_delete` counts each repeat in a namesake towards the database's 20,000.
