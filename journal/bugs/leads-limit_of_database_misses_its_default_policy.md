# Limit of database misses its default policy

- **Found by** an independent tester of 0.9.0.
- **How it showed:** `database limit plant` bounds none of the writes to `/write?db=plant`, if that database has a default retention policy, and says nothing.
- **Cause:** a policy is a database of its own, and the command set the limits only on the one that it named.
- **Fix:** it sets and lifts them on that one's default policy too, in the same commit.
- **Left:** a policy that becomes the default later has no limits until the command is given again. To inherit them, an existing record would have to change its meaning.
- **Cost:** each counts its own series and tables.
- **Tests:** `tests/bugs/leads/bug_limit_of_database_misses_its_default_policy.py`.
