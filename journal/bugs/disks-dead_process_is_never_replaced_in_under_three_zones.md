# A dead process was never replaced in under three zones

Script: `tests/bugs/disks/bug_dead_process_is_never_replaced_in_under_three_zones.py`. Found by an independent tester of the bundled store.

**How it showed.** It kept its groups, and the next death stopped them.

**Cause.** A successor had to be in another zone than both staying replicas, unless the process was retired.

**Fix.** Where the store has no such process, any will do if the group loses no zone by it. A process that returns gets seats back by the same rule.

**Cost.** None. A root leader that has never heard the dead process does not know its zone, and [must leave it its seats](store-zone_of_one_process_loses_its_seats.md).

**Tests.** The script, and the tests of `crates/store/src/seating.rs`.
