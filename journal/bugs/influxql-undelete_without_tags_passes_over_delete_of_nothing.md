# `undelete` passed over a `DELETE` of nothing in a table without tags

Script: `tests/bugs/influxql/bug_undelete_without_tags_passes_over_delete_of_nothing.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** The rows of the delete before came back.

**Cause.** The delete that [stands for such a statement](influxql-undelete_passes_over_delete_of_nothing.md) needed a tag.

**Fix.** Without one it names only the last nanosecond of all times, once a scan has found no row there.
