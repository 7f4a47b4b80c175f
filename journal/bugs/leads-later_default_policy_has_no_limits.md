# A later default policy has no limits

- **Found by** a developer, as what [the first fix](leads-limit_of_database_misses_its_default_policy.md) left.
- **How it showed:** a retention policy that became the default after `database limit` took the same senders' lines without any limit.
- **Cause:** limits are settings of one database, and a policy is a database of its own.
- **Fix:** the commit that makes a policy the default, by `CREATE`, `ALTER` or an undrop, also gives it those of the database's limits that it lacks. No record changes its meaning.
- **Cost:** a former default keeps its copies. A large policy gives 503 to series that its first count has yet to find.
- **Test:** `tests/bugs/leads/bug_later_default_policy_has_no_limits.py`.
