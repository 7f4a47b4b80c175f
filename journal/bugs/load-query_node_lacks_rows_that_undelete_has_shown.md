# A follower lacked rows that an undelete had shown at the owner

Found by an independent tester under load. `tests/bugs/load/bug_query_node_lacks_rows_that_undelete_has_shown.py` shows it.

**How it showed.** A later query had fewer rows than an earlier one.

**Cause.** A follower read the manifest again only at the graft's end.

**Fix.** While a table is being undeleted, a follower reads it for each scan, and the owner waits for a put that is under way.

**Cost.** Such scans are slower during an undelete.

**Tests.** The script, with and without `--control`.
