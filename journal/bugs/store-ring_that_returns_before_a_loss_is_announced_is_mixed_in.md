# A ring that returned before a loss was announced was mixed in

Script: `tests/bugs/store/bug_ring_that_returns_before_a_loss_is_announced_is_mixed_in.py`. Named by the author or a tester of an earlier fix, and then shown by this script.

**How it showed.** A ring woke just after the others had accepted a loss without it. They took its seats, each group's election chose a history, and an acknowledged key got 404. The script showed it in one run of two.

**Cause.** Forks are seen by the seating's era, which the root group announces some 250 ms after its groups have begun to serve.

**Fix.** A replica that recovers beside a loss tells its process before it has a say. Until the seating's era changes, other seats from a ring that it has never heard of are another history.

**That was not enough.** The script failed once in CI, and in 19 of 45 runs with twelve side by side. The root group's leader saw the other history, and so stopped leading before it had announced the era.
The ring that had returned never saw a fork, and served on with 404 for the put.

**Second fix.** In a new era the root group takes no put or delete until every process that is up has stored that era in its roster. So whatever is acknowledged is of a history that both sides can tell from the other.
The script then held in 48 of 48 runs, twelve side by side at a load of 60.

**Cost.** The first writes to `catalog/` wait about half a second when the root group begins an era.

**Tests.** The script.
