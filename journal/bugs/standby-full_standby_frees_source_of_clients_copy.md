# A full standby freed a database that a client had copied into another

Found by a tester of the standby. 0.8.1 does the same. A standby whose store was full deleted the segments of a database that the primary had dropped for good, since it could take no further cut without that room.
If a client had copied the rows into a database that was there already, and the primary was lost before the next cut, the promoted site had neither.

**Cause.** A client's copy looks like any other writes, and the standby had no room to read them. It was long held that it must either guess or stay stuck.

**Fix.** It deletes nothing ahead of its cut, and takes the cut into the store's reserve if that frees room. [The design](../erasures-between-sites.md).

**Cost.** If the cut does not fit there, or the upgrade to 0.9.1 is not finalized, the standby stays behind until it has more disk or a lower `--min-free`. Its `problem` says so.

**Test.** `tests/bugs/standby/bug_full_standby_frees_source_of_clients_copy.py`, beside `bug_full_standby_never_frees_its_disk.py`.
