# Fork hides damage that its source reports

Found by an independent tester of 0.9.0.

**How it showed.** A fork of a bucket that has lost or damaged its newest objects begins without a word, answers 200 without acknowledged rows, and `verify` calls it sound.

**Cause.** `outline` in crates/backup/src/outline.rs stops after `catch_up`. It never runs `Run::complete`, by which a backup holds its copy against the source's landmarks and refuses old manifests. It drops the landmarks (`is_left_out`), and `Seed::plant` puts none, as a restore does with `mark_ends`. It also drops each slot that it could not read, since that "is missed and named by whoever reads it", which is not so for a stream's last.

**Fix.** `outline` goes through `Run::take`, as a backup does: landmarks, old manifests, both tiers and `needs`. It reads what it only lists from the source, and fails on any gap.

**Cost.** A damaged cluster cannot be forked or rehearsed until it is repaired. A fork reads each manifest twice, and the listing of each volume. Its check begins at the checkpoint, so damage in older entries is not seen.

**Test.** `tests/bugs/forks/bug_fork_hides_damage_that_its_source_reports.py`.
