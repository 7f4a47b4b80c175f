# A young cursor got 410 after a switch

Script: `tests/bugs/sites/bug_young_cursor_ends_at_switch.py`. Found by an independent tester, before any release.

A switch copied the last eight runs of trimmed rows of each open stream. With a short flush interval that is seconds, and a closed stream had none.

It now copies the runs of all streams back to the cut of six minutes before. That puts the yield off by up to 45 s, in which the primary takes
writes and the standby follows it. A closed stream's end is kept only if this switch has copied it: an earlier one could make a feed skip.
