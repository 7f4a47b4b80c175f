# A roll whose command had gone stayed under way

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_interrupted_roll_stays_under_way.py` shows it.

**How it showed.** The status said so for ever, after a failed command and after Ctrl-C.

**Cause.** The stored roll had no time, and the command saved nothing as it gave up.

**Fix.** Each save says by when the next will come (`expires_at`), and after that nodes show the phase `stopped`. A command that gives up or
gets Ctrl-C saves an expired one. The stored phase stays as it was, so any release can resume it.

**Cost.** One save a minute during a long watch. After a kill the roll is shown as under way for three times `--timeout` and 3 minutes more,
since one step may take that long. The command's clock is set against a node's.

**Tests.** The script, with and without `--control`. `a_roll_that_is_not_saved_in_time_is_shown_as_stopped`.
