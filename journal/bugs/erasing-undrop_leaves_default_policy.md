# An undrop left a database's policies dropped

Script: `tests/bugs/erasing/bug_undrop_leaves_default_policy.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** `database undrop plant` said "brought back 1". The rows of the default policy stayed away, and were destroyed when the window
ended.

**Cause.** Nothing tied the drops of one statement together.

**Fix.** See [the design](access-next_tenant_inherits.md). They share an entry, and come back together, also under `--as`. For a drop by an earlier
release, the default policy's last drop comes back with the database.

**Tests.** The script, and `an_undrop_returns_what_that_drop_took_under_the_new_name` in `crates/catalog/tests/catalog/families.rs`.
