# The last process of a zone could be retired

Script: `tests/bugs/store/bug_retire_takes_the_last_process_of_a_zone.py`. Found by an independent test of the blob store, before this round's fixes.

A process that had been down since the asked one started counted as a zone of its own, so the order passed. Only zones that have been heard
count now. If the order depends on one that has not, it is refused with that process's index. The cost is that such an order waits until the
process is started or replaced. Zones are still not stored, which would need a new store level. The script is the test.
