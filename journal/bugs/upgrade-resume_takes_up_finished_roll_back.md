# `--resume` took up a roll back that had finished

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_resume_takes_up_finished_roll_back.py` shows it.

**How it showed.** A roll to a bad release was resumed as the earlier roll back, judged nothing, and exited 0.

**Cause.** `--resume` took any unfinished roll, and a roll back could never save its end.

**Fix.** Only a roll to the same release is resumed (`Roll::is_to`), and a roll back leaves no note. See [the end of a roll
back](upgrade-finished_roll_back_leaves_its_hold.md).

**Cost.** None.

**Tests.** The script, with and without `--control`. `a_resumed_roll_goes_by_what_the_nodes_run`.
