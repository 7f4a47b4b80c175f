# A rename had a sound release turned back

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_renamed_field_turns_sound_release_back.py` shows it.

**How it showed.** The roll's own queries of the old name were refused, and were counted as clients'.

**Cause.** Rounds that all nodes refused were left out of the test figures, and so were not taken out of the nodes' counters.

**Fix.** Every test request is taken out of the counters. A refused question is given up only if the schema shows that its database, table
or column has gone, and new ones are chosen when none is left. Any other refusal counts, so a release that refuses every query is still
caught with no old node left.

**Cost.** None.

**Tests.** The script, with and without `--control`.
