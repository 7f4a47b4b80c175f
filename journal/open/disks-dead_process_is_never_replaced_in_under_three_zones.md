# Dead process is never replaced in under three zones

Script: `tests/bugs/disks/bug_dead_process_is_never_replaced_in_under_three_zones.py`. Found by an independent tester of 0.8.0.

**How it shows.** In a store whose processes name one zone or two, nobody takes over from a dead process, so the next death stops its groups.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/seating.rs:194. A successor must be in another zone than both staying replicas. `any_will_do` lifts that where there are too few zones, but only for a process that is retired. Nothing is logged.

**Attempts.** None yet.
