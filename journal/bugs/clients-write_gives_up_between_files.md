# A restart between two files ended a load

Script: `tests/bugs/clients/bug_write_gives_up_between_files.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** Status 1 at once, with the last file not loaded.

**Cause.** Only writes were tried again, and not the request for the table's columns or for a database.

**Fix.** All requests of a load go through `Link::ask` in `retry.rs`. A refused connection fails at once only if the node has never
answered. A database that cannot be made for want of an answer now fails the load.

**Tests.** The script.
