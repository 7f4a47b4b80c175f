# Failed insert is logged as the operators

Found by an independent tester of 0.9.0.

**How it showed.** The access log says that the nodes' own token made a tenant's failed `INSERT`, from the tenant's address.

**Cause, as the tester read it.** crates/statements/src/lib.rs commits the row `insert failed` without a permit. crates/door/src/statements.rs, `Host::commit`, takes no permit for `Caller::Operator`, and crates/door/src/audit.rs, `entry_of`, names that caller and not the deed's own token.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_failed_insert_is_logged_as_the_operators.py`.
