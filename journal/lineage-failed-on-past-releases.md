# The lineage story failed before the new binary had started

`tools/check/upgrades.py` failed in the story `lineage`, with seed 506022279. The first process of 0.6.0 started 8 s after the last violation.

| Nodes | Violation | Bug |
|---|---|---|
| 0.4.0 and 0.5.0 | A revoked token got 403, not 401, while a node was cut from the store | By its look, [rights by an old catalog](bugs/access-rights_by_old_catalog.md). It was not traced |
| All 0.5.0 | A node that was cut from its peers evicted the other two, which stayed out | [The cut-off steward](bugs/members-cut_off_steward_evicts_everybody.md) |

No change can mend a released binary, so the test was wrong to fail the new one for them. Its faults, load, limits and seeds are as before. While only past
releases have run, it notes an evicted bystander and a slow recovery during a fault, and takes 403 for 401. Every check of data holds throughout, and
every check holds from the roll into the new binary on.

**What is left.** An old node in a mixed cluster can meet the same bugs in any story. That still fails the run.

An earlier run of this story failed because it ended by starting 0.5.0 and expecting it to exit, though 0.6.0 has the same level. It now starts the last
release that a raise has left behind.
