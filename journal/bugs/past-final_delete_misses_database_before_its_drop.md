# A final delete missed the database from before a drop

Found by an independent tester of the past. `tests/bugs/past/bug_final_delete_misses_database_before_its_drop.py` shows it.

**How it showed.** A restore showed an erased customer, after the database had been dropped and made anew.

**Cause.** A delete was repeated only in the dropped tables of its own database, and a restore goes by the name.

**Fix.** A final delete or drop of a field is also made in the dropped databases of that name.

**Cost.** An undrop of such a database lacks those rows, even if it was another tenant's.

**Tests.** The script, and `crates/shard/tests/shard/restores/erased.rs`.
