# A timestamptz was forgotten by a copy or an older release

Found by the author of [the fix for stored instants](dialect-stored_timestamptz_is_moved_by_at_time_zone.md), as its sibling. That file has the cause, the fix and the cost.

**How it showed.** `restore --db` declared every such column as `TIMESTAMP`.

**Test.** `tests/bugs/dialect/bug_timestamptz_is_forgotten_by_a_copy_or_an_older_release.py`, which also has 0.8.1 commit, back up and leave behind the note.
