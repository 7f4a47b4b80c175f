# Failed insert is logged as the operators

- **Found by** an independent tester of 0.9.0.
- **How it showed:** the access log says that the nodes' own token made a tenant's failed `INSERT`, from the tenant's address.
- **Cause:** that deed is committed without a permit, and the line named the committer.
- **Fix:** a line's `who` is its deed's.
- **Cost:** none.
- **Tests:** `tests/bugs/guards/bug_failed_insert_is_logged_as_the_operators.py`.
