# After `stores trust`, an old parting word stood for good

Script: `tests/bugs/disks/bug_trusted_process_that_restarts_leaves_old_word_standing.py`. Found by an independent tester of the bundled store.

**How it showed.** The trusted process restarted before the third was back. That one later vouched for an old copy of the disk, and acknowledged puts were lost.

**Cause.** Only the trusted run itself would have surveyed the peer that was away.

**Fix.** Every run that starts beside one peer surveys the other when it returns. The peers also tell each other of the run, so it need not be running then. See [the design](../store-runs.md).

**Cost.** None.

**Tests.** The script, `a_keeper_that_was_away_hears_of_a_trusted_run_that_has_ended`, and `NO_HEARSAY` in `models/restarts.pml`.
