# The feed told of a drop of fields without a table

Found by an independent tester of the core. `tests/bugs/past/bug_feed_tells_drop_of_fields_without_a_table.py` shows it.

**How it showed.** `drop_fields` came with `table` null. No release had it.

**Cause.** A namesake that had been destroyed since did not count as dropped.

**Fix.** It does.

**Tests.** The script.
