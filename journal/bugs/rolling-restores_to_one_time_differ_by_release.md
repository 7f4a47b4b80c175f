# Restores to one time differed by the release that took them

Found by the release check: the story `lineage`, seed 362303949. `tests/bugs/rolling/bug_restores_to_one_time_differ_by_release.py` shows it.

**How it showed.** Two databases that were restored to a time within a failover were 0.1 s apart. One node still ran 0.8.0. That this caused the story's failure is inferred, since its record does not say which nodes took the restores.

**Cause.** This release adds the writes that a failed writer left uncut, and 0.8.0 does not.

**Attempts.** Answering as 0.8.0 does would leave acknowledged writes out. A cut that is dated back would make 0.8.0 right, but only if no other came first, and 0.8.0 may be the coordinator.

**Fix.** While a node runs 0.8.0, this release answers as that would if the database has no such writes, and otherwise refuses.

**Cost.** 409 for those times until the roll has ended. A copy that 0.8.0 makes still lacks the writes.

**Tests.** The script.
