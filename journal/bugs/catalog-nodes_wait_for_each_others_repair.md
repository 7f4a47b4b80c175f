# Two nodes waited a minute for each other to repair the checkpoint

Found by the gate: after the way back to 0.8.1, a crash and a damaged checkpoint, `backup/no_way_back_after_raise` once got none of 2,021 rows. It could not tell lost from unanswered.

**They were unanswered, and the way back has no part in it.** That step was repeated by itself: kill four nodes beside a writer, flip a bit in each pack of the checkpoint, start on empty folders.

| Build, on a bucket that only it wrote | Starts | First answer after 60.0 or 60.1 s | Rows lost |
|---|---|---|---|
| 0.8.1 | 725 | 6 | 0 |
| 0.9.0 before the fix | 375 | 1 | 0 |
| With the fix | 718 | 0 | 0 |

**Cause.** A node that meets damage asks the coordinator to repair it, and waits up to 60 s before it does so itself. The asked node does the same. In a cold start the role moves several
times, so two can ask each other, and each request then joins the repair that is waiting for the other. Requests for the tables in those packs wait as long.

**Fix.** A node that is asked waits for nobody. Two may then replay the log at once, and the swap of the root picks one.

**Tests.** `nodes_that_ask_each_other_for_a_repair_do_not_wait_for_each_other` in `crates/log/tests/log/damage.rs` fails without it. The script runs that step on 0.8.1, which cannot be changed. So there it
waits out that minute, but only if no node has ended a repair since its start, and never after a refusal, a hole that a second reader found. It still demands every row, and now says whether a node did not answer or lacked rows.
