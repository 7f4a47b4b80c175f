# A consumer that is behind may read more slowly than rows come

Found by the simulation, seed 107000000014, when the runs without an undo window were lowered if `seed % 16 >= 8` (`tools/sim/src/scenario.rs`): "P9: a feed never catches up". It failed twice, on two trees.

**What was seen.** Thirteen nodes were rolled, lowered and rolled back twice, in 110 s. A consumer got 2 to 18 lines in each 0.8 s, and had not caught up 90 s after the writes ended. It was still advancing, and the checker reported no skipped row.

**The likely cause,** which was not confirmed. `Past::rows` reads one reel a call, with a listing, a table of contents and the reel in turn. The simulation may trim every 100 ms on a store of up to 40 ms, so reading a reel
can take longer than writing it did. A real cluster trims every 5 s. It was not checked whether the run also fails with an undo window, or on 0.8.1.

**What was done is no fix.** The theme was changed after the failure, to lower only amid storms (`seed % 4 == 1`). So no random run has a calm lowering without an undo window, and that seed no longer lowers.
To mend it, put the old condition back, and have a reader fetch the next reels ahead.
