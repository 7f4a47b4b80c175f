# Backup by keys that only read has a drop without its copy

Found by an independent tester of the operator's tools.

**How it showed.** With keys that can only read, a backup lacks old rows if a client copies them to another table and drops the first while it is taken.

**Cause.** `Run::look` in crates/backup/src/look.rs takes the entries that came after the listing of the slots if they "stand alone", which drops do (`STANDING_ALONE` in src/backup/mod.rs). So the backup has a drop without the writes that were acknowledged before it. `Run::catch_up` in take.rs sees that the streams have grown, but when the pin is refused it falls back to that look (`.or(index)`), after printing that it waits for a quiet moment.

**Fix.** That of [a fork by such keys](forks-fork_by_keys_that_only_read_shows_state_that_never_was.md): the log is cut where the slots are.

**Cost.** The same.

**Test.** `tests/bugs/backup/bug_backup_by_keys_that_only_read_has_a_drop_without_its_copy.py`.
