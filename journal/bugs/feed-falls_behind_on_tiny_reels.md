# A consumer that was behind read more slowly than rows had come

Found by the simulation, seed 107000000014: "P9: a feed never catches up". A consumer got 2 to 18 lines in each 0.8 s, and had not caught up 90 s after the writes ended. No row was skipped.

The theme was first changed so that this seed no longer lowered, which was no fix. It is as it was again.

**Cause.** `Past::rows` read one reel a call: a listing, a table of contents and the reel in turn, and with two tiers a miss before that. A writer that trims often, or has a small cache, makes reels of a row or two.

**Fix.** After a reel of up to 64 KiB, it reads the next 32 tables of contents at once, and then the next 32 reels, and keeps up to 1 MiB of rows. It stops at a larger reel, a gap or an error, which the next call meets as before.
It asks for only 64 KiB of each, so a call holds about 2 MiB more at most.

| 200 reels, 40 ms a request, in simulated time | Takes | The seed |
|---|---|---|
| One at a time | 42.5 s | Fails on some trees |
| Ahead, but only while a table of contents has one reel of the database | 1.9 to 2.4 s with one reel to a table | Fails: its tables had up to 29 |
| **Ahead, by reels** | 1.9 to 2.4 s with 1, 7 or 100 to a table | Passes |

**Tests.** `a_consumer_reads_small_reels_in_less_time_than_a_request_for_each_would_take` and `random_runs_without_an_undo_window_keep_every_promise` in `tools/sim/tests/sim/reels.rs`. `rows_pass_over_quiet_runs_and_never_over_a_gap_or_a_loss` pinned where each call ends: it keeps those answers for the reader of one reel, and has the exact ones for this too.
