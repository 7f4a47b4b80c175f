# A growth that was given up stopped snapshots for good

Script: `tests/bugs/store/bug_growth_that_is_given_up.py`. Found by an independent test of the blob store, before this round's fixes.

One process was started once with a `+` in `--peers`. The others adopted its layout from one greeting, and the new groups never had a leader,
so snapshots got 503 and retirements hung. A ring is now adopted only once one of its processes has joined, which needs all that share a group
with it. There is no change of format. A process of 0.5.0 or earlier still adopts at once, and a ring that is already stored stays: starting
its processes, and then retiring them, gets rid of it. The script is the test.
