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

**Cost.** That second replay, after damage only.

**Tests.** `nodes_that_ask_each_other_for_a_repair_do_not_wait_for_each_other` in `crates/log/tests/log/damage.rs` fails without it. So does
`tests/bugs/levels/bug_nodes_wait_for_each_other_to_mend_the_checkpoint.py`, by an independent tester of 0.9.0 who met the same deadlock in one cold start of ten.

`backup/no_way_back_after_raise` runs that step on 0.8.1, which cannot be changed. A first mend waited out the minute there, which was looser. Now one node starts first. It must give every row within
the same 30 s and pass `catalog verify` alone, so it has mended the checkpoint from the new base. Then the others start, and must do the same.
