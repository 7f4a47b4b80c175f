# Limit of database misses its default policy

- **Found by** an independent tester of 0.9.0.
- **How it showed:** `database limit plant` bounds none of the writes to `/write?db=plant`, if that database has a default retention policy, and says nothing.
- **Cause:** a policy is a database of its own, and the command set the limits only on the one that it named.
- **Fix:** it sets and lifts them on that one's default policy too, in the same commit.
- **Left:** a policy that becomes the default later had no limits, which was [fixed afterwards](leads-later_default_policy_has_no_limits.md).
- **Cost:** each counts its own series and tables.
- **Tests:** `tests/bugs/leads/bug_limit_of_database_misses_its_default_policy.py`.
