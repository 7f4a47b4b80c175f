# A dead process was not replaced after the root group's leader had restarted

Script: `tests/bugs/store/bug_dead_process_is_not_replaced_after_its_leader_restarts.py`. Named by the author or a tester of an earlier fix, and then shown by this script.

**How it showed.** In a store of one zone it kept its groups for good.

**Cause.** Zones were known only from greetings, and a process of unknown zone [must keep its seats](store-zone_of_one_process_loses_its_seats.md).

**Fix.** Each process keeps the zones that it has heard in a file `zones`.

**Cost.** None. A leader whose folder is younger than the death, or that ran 0.8.0 until after it, still does not know.

**Tests.** The script.
