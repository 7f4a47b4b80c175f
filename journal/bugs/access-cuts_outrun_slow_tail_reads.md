# Cuts outran the reads of a slow store

**Found by** the tester who ran the bug scripts at level 94. It was never released.

**How it showed.** With gets of the log at 700 ms, a write took 1.7 to 3.6 s, where it took 0.72 s at level 83. Every fourth got 503.

**Cause.** A read of the tail asked for the next entry alone, and went round again if that existed. Writes now cause a cut about each second, so on a slow store it mostly did.

**Fix.** A read also asks for one further key for each 500 ms that the last one waited, up to three. The first empty key ends it, as in later rounds.
Spacing the cuts by the store's latency was weighed, but it would coarsen the past and still leave some reads a second round.

**Cost.** Up to three more gets a read, only on a store that slow. On a faster one, a read that a cut overtakes still takes a second round.

**Test.** `tests/bugs/access/bug_slow_store_fails_token_write.py`.
