# An empty ring beside an old disk counted as new

Script: `tests/bugs/disks/bug_empty_ring_beside_an_old_disk_counts_as_new.py`. Found by an independent tester's reading of the store.

**How it showed.** Its keys got 404, where the groups should have waited for their disks.

**Cause.** The only process that it had heard was from before the growth, so it took generation 1 again.

**Fix.** A process takes the first generation of its slot only once it has heard most of the root group's holders.

**Cost.** A store cannot grow while its root group has no majority.

**Tests.** The script.
