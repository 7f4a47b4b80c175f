# One unexplained failure on the way back

`tests/bugs/backup/bug_no_way_back_after_raise.py` failed once in the gate, on a321c0dc: "with a new base and a damaged checkpoint, node1 has all 2021 rows (it lacks 2021)". The machine was idle.

- By then the level had been raised to 109 and lowered, and every process was 0.8.1's. Two earlier checks under 0.8.1 had found every row, and `verify` had passed twice.
- The step kills all nodes, flips a bit in each of the checkpoint's packs, and starts the nodes on empty folders. They reported ready.
- The script counts a refused or unanswered query as having no row. It failed after 86 s, which is what a whole run takes, so the query probably got no answer for its 30 s. That is an inference. The nodes' logs were not kept.
- It did not repeat in 11 more runs of that commit, nor in 11 of 0bdd91a8. That does not clear it.

So it may be a fault of 0.8.1 alone, or of something that 0.9.0 left in the bucket. The script now prints the node's answer and the ends of the logs when rows are missing.
Next, repeat only that step many times, with `--control` too: there 0.9.0 never writes.
