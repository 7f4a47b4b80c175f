# `--pause` was not kept after the last step

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_last_step_ignores_pause.py` shows it.

**How it showed.** The last node crashed 6 s into a pause of 10 s, after the roll had passed.

**Cause.** The pause was skipped when no node was due.

**Fix.** Every step is watched for it.

**Cost.** A roll takes one pause longer.

**Tests.** The script, with and without `--control`. `the_last_step_is_watched_for_the_whole_pause`.
