# `undelete` passed over a `DELETE` of nothing

Script: `tests/bugs/influxql/bug_undelete_passes_over_delete_of_nothing.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** The rows of the delete before came back.

**Cause.** A statement that found no series committed nothing.

**Fix.** If the table has a delete to take back, the statement commits one of a random tag value at the end of all times. Several in a row make only one, so
they cannot use up the limit on deletions.

**Cost.** The change feed shows that delete.
