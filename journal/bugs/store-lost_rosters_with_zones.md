# A store with zones did not start without its rosters

Script: `tests/bugs/store/bug_lost_rosters_with_zones.py`. Found by an independent test of the blob store, before this round's fixes.

With every roster deleted, processes exited with "holds groups that --peers does not give it". The seating of a new store was only in the
rosters, and even a logged one was not read before that check. The root group's leader now logs the seating when the rosters have a later one,
which also covers stores that exist. A process that has not joined reads the committed seating from its files of the root group first, and
greetings spread it. Retired processes are not waited for. It costs one more replay of the root group's log at such a start. The script is the test.
