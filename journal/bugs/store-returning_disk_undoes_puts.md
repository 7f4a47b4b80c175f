# A disk that had been given up came back, and undid puts

Scripts, which are the tests, in `tests/bugs/store`: `bug_returning_disk_undoes_puts_after_two_losses.py`, `bug_returning_disk_undoes_puts_after_an_old_loss.py`,
`bug_disk_returns_after_a_loss_at_level_one.py` and `bug_returning_disk_forgets_its_sigterm.py`. Found by an independent test of 5f400b1d, which caused all four.

**How it showed.** After `--accept-loss`, an old disk was started again, joined unasked, and undid 40 of 40 acknowledged puts and a delete.

**Cause.** That commit let [a replaced disk](store-second_disk_that_is_put_back_exits.md) return unless its roster showed a later loss. A loss at store level 1
or under an earlier release leaves no such mark, and a second loss from an older snapshot begins the same era as the first. The process also forgot a SIGTERM when it executed itself again.

**Fix.** The commit is taken back. The bug that it ended loses nothing.

**Cost.** That bug was open again until a third attempt.
