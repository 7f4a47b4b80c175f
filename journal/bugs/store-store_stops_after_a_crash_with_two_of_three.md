# Two of three did not serve after a crash

Script: `tests/bugs/store/bug_store_stops_after_a_crash_with_two_of_three.py`. Found by an independent test of the store.

**How it showed.** With one process dead, another was killed and started again. Every request got 503 until the dead one was back.

**Cause.** After a crash a replica could not tell its disk from an old copy, so it had to hear both others.

**Fix.** A memo in shared memory tells it: see [the design](../store-heals-itself.md). After a restart of the machine it needs `windlass stores trust`.

**Cost.** One write to memory for each sync. **Tests.** The script, `crates/store/tests/store/healing.rs` and `models/restarts.pml`.
