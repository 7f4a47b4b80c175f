# A statement of a token that may only write was ended with 403

Script: `tests/bugs/access/bug_insert_by_writer_is_ended.py`, which is the test. The tester of level 83 found it, when a client test failed on a crowded machine.

**How it showed.** `INSERT`, or a load of a table without time, got "may not read the database", more often the longer it ran.

**Cause.** Each statement was filed as a reader of its request's database. Every 250 ms a node ends the readers that have no grant.

**Fix.** It is filed as a reader only if its sender may read there. Others still see its text only if they may read that database.

**Cost.** None.
