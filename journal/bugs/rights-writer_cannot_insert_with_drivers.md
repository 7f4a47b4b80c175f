# A token that only writes could not insert with drivers

Script: `tests/bugs/rights/bug_writer_cannot_insert_with_drivers.py`. Found by an independent tester of rights.

**How it showed.** ADBC, asyncpg and SQLAlchemy failed before the `INSERT` ran.

**Cause.** Describing a change, typing its parameters and `version()` each opened the database for reading.

**Fix.** They open it by the grant to write, in a session in which every table, view and system table is refused. An `INSERT`'s parameters are typed by its target's columns, whose types a writer thus learns.

**Tests.** The script.
