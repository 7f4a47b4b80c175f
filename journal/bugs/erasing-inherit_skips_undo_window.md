# `inherit` had no time to undo

Script: `tests/bugs/erasing/bug_inherit_skips_undo_window.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** A table that was set to `inherit` while its database's shorter period was pending lost its rows at the database's deadline, without
a word.

**Cause.** The change was compared with the database's stored period, and not with the pending one.

**Fix.** `would_remove_rows` looks at both, so this is a shortening with a deadline of its own. `would_shorten` stays as it is, because replay uses
it. A coordinator of 0.5.0 refuses such a shortening until the database's is final.

**Tests.** The script, and `inheriting_a_period_that_is_not_final_yet_has_its_own_time_to_undo` in `crates/catalog/tests/catalog/rollups.rs`.
