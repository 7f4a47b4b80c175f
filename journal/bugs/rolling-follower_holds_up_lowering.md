# A follower held up a lowering for as long as it was used

Found by the simulation (seed 95000000024 on the tree that first had dense rows), as a lowering that waited for "requests that began earlier" without end.

**Cause.** A node sets its work apart a moment after its catalog shows the lowering. A follower that began in between counted as earlier work, but judged by the
catalog's sequence that it was later, and so never gave way.

**Fix.** The follower asks whether its own token has been set apart. Both sides now go by one fact. It costs nothing.

**Test.** None of its own: the window is one turn of a task. The random runs with a lowering fail if it is never finished.
