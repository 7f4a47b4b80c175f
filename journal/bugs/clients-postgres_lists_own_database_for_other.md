# Over PostgreSQL's protocol, another database's `information_schema` was the connection's own

- **Found by** the independent tester of answers, in a test of rights, who also fixed it. Nothing leaked.
- **How it showed:** `market.information_schema.tables` listed the farm's tables.
- **Cause:** the rewriter matched its views by the last two parts of a name.
- **Fix:** a name that begins with another database goes to the engine, which checks the grant.
- **Cost:** those rows have Windlass's names for the schema and the types, not PostgreSQL's.
- **Test:** `tests/bugs/clients/bug_postgres_lists_own_database_for_other.py`.
