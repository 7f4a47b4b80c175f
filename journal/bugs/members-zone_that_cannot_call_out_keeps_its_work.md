# A zone that could not call out kept its work

Script: `tests/bugs/members/bug_zone_that_cannot_call_out_keeps_its_work.py`. Found by the history checker's `one-way-zone` (seed 745469359, 9 nodes), which the builder of zones ran.

**How it showed.** The other zones failed most writes for 25 s, until the zone was evicted. The first time, that was put down to a crowded machine. The seed repeated it.

**Cause.** The zone's store process took its leader's entries promptly, so it got its group back every 3 s. It could not canvass, so each time the group had no leader until the others
elected one. The judges needed four good trials of the store in a row before they sidelined the zone's nodes, and never reached a verdict.

**Fix.** The lead goes back only to a process whose own greetings arrive, and such a one is also the first choice of a leader that steps down. A judge needs two good trials, and a failed one adds one more, up to three.
The same seed's others serve after 2.2 s. The cost is that a node which gets no answer from the store for 1.6 s, while a judge does, may be sidelined.

**Tests.** The script.
