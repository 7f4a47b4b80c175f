# Fork hides damage that its source reports

Found by an independent tester of 0.9.0.

**How it showed.** A fork of a bucket that has lost or damaged its newest objects begins without a word, answers 200 without acknowledged rows, and `verify` calls it sound.

**Cause, as the tester read it.** `outline` in crates/backup/src/outline.rs stops after `catch_up`. It never runs `Run::complete`, by which a backup holds its copy against the source's landmarks and refuses old manifests. It drops the landmarks (`is_left_out`), and `Seed::plant` puts none, as a restore does with `mark_ends`. It also drops each slot that it could not read, since that "is missed and named by whoever reads it", which is not so for a stream's last.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_fork_hides_damage_that_its_source_reports.py`.
