# A course over a join by `extract(epoch …)` was refused

Script: `tests/bugs/answers/bug_course_over_join_by_epoch_is_refused.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 400. 0.8.0 was right.

**Cause.** The check of a joined table's periods needs their edges, and knew only those of `to_unixtime(time) / N`.

**Fix.** It follows quotients, offsets, casts and `floor`. Any other function of whole seconds is checked second by second.

**Attempts.** Doing so for conditions too took `to_unixtime(time) % 1800 = 0` for periods of a second, where it picks points.
