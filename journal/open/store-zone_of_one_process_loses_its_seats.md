# A zone of one process loses its seats while it is down

Script: `tests/bugs/store/bug_zone_of_one_process_loses_its_seats.py`. Found by an independent test of the store. It is open.

In zones a, b, c and a, the process in c was down for `--replace-after`, and the root group's leader restarted meanwhile. All five groups then got two replicas in zone a. 0.8.0 moves nothing.

**Cause.** `may_crowd` in `crates/store/src/seating.rs` takes a lone process that the leader has not heard since its start for one whose zone the group can do without.
