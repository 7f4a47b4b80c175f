# A former holder on an old disk voted by its memo

Script: `tests/bugs/disks/bug_former_holder_on_old_disk_votes_by_its_memo.py`. Found by an independent tester of the bundled store.

**How it showed.** A process whose seat had passed came back on an old copy, and formed a second majority with a peer that had been cut off.

**Cause.** The newcomer had surveyed the witness in place of that peer, whose ticket therefore stood. The witness's memo still had it.

**Fix.** A replica that is surveyed among other members than its memo names strikes all its tickets first. That covers a staying member too, and a replaced neighbour. The memo goes with the files. See [the design](../store-runs.md).

**Cost.** None.

**Tests.** The script, and `NO_MEMO_STRIKE` in `models/restarts.pml`.
