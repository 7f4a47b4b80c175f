# Retire in a cordoned zone never ends

Script: `tests/bugs/disks/bug_retire_in_a_cordoned_zone_never_ends.py`. Found by an independent tester of 0.8.0.

**How it shows.** `stores retire` of a process in a cordoned zone neither ends nor is refused, and nothing says why.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/balance/seats.rs:80 gives a seat only to a process that `is_ready` and `can_lead`. One that rests is neither (peer/health.rs:54), though it could follow, and the zone has no other.

**Attempts.** None yet.
