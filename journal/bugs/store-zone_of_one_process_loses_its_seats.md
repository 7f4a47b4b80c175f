# A zone of one process lost its seats

Script: `tests/bugs/store/bug_zone_of_one_process_loses_its_seats.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** While it was down, every group got two replicas in another zone.

**Cause.** The one process that a restarted root leader had not heard could be followed by any.

**Fix.** A process whose zone is unknown is followed only by one in a zone of its own.

**Cost.** In one or two zones, such a process keeps its seats until it is retired or replaced.

**Tests.** The script.
