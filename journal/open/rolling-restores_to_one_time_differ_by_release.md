# Restores to one time differ by the release that takes them

Script: `tests/bugs/rolling/bug_restores_to_one_time_differ_by_release.py`. Found by the release check on 2cb9d593: the story `lineage`, seed 362303949.

**How it shows.** Two databases that were restored to a time while the coordinator was paused were 0.1 s apart, so each chain had a line without the one before it. One node still ran 0.8.0.

**Cause.** This release adds the writes that a failed writer left uncut, and 0.8.0 does not. The script shows that. That it caused the story's failure is inferred, since the record does not
say which nodes took those restores.

**Attempts.** None yet. Both releases could be made to agree by refusing such a time while a node of 0.8.0 is on the roster.
