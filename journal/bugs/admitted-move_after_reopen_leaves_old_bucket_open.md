# A move that went on after a reopening closed nothing

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_move_after_reopen_leaves_old_bucket_open.py` shows it.

**Cause.** `--reopen` also gave the move up. It was never released.

**Fix.** That takes `--give-up-move` now. The place notes whether its last backup closed the bucket. The last restore warns if not, and is refused if the bucket was reopened since.

**Tests.** The script, with and without `--control`.
