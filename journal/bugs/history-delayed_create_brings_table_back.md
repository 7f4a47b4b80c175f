# A creation that was held up brought back a dropped database

Script: `tests/bugs/history/bug_delayed_create_brings_table_back.py`. Found by an independent test that checked clients' records under faults, before
this round's fixes.

**How it showed.** A request to create a table was stuck on a cut link. Its client gave up, created the table elsewhere and dropped the database. When
the link healed, both existed again.

**Cause.** Only wishes were checked against the entry that their asker had seen. A creation in a new database, and any signed one, travels as an
order.

**Fix.** The catalog keeps in memory an upper bound on when each name was last given up (`freed.rs`): a database with its policies, a table, or any
field of a table. The coordinator sends a batch of orders back if it would create something whose bound is after the batch's `have`. The sender
resends only what a caller still waits for, and such a request may rightly take effect after the drop.

One bound for all drops would do for safety. It was rejected on paper, since a script that drops tables back to back would then starve every other
tenant's first write. The bounds are hashed into 4,096 buckets and are in no checkpoint; a node starts with the checkpoint's sequence for all. A bound
that is too high costs one round trip. No format changes, and it holds once the coordinator is of this release.

**Tests.** The script, and `a_creation_goes_back_if_what_it_names_was_dropped_since` in `crates/catalog/tests/catalog/orders.rs`.
