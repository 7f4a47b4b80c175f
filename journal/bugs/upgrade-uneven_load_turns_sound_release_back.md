# Uneven load had a sound release turned back

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_uneven_load_turns_sound_release_back.py` shows it.

**How it showed.** The nodes that were left had slower clients than the canary, as they had before. The roll blamed the release.

**Cause.** They were set against the past of the whole fleet.

**Fix.** The baseline keeps each node's figures. The nodes on trial, and the others, may each be as the fleet was or as they were
themselves.

**Cost.** Figures for each node would not fit in the note of a large cluster, so a resumed roll has only the fleet's, and can still make
this mistake.

**Tests.** The script, with and without `--control`. `nodes_that_were_slow_and_failing_before_may_stay_so`.
