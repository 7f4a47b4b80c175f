# Bugs found by the history checker and the load tool

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| A node restarted on another cluster's bucket joined that cluster. On an empty bucket it founded a new one. | `wrong-bucket`, first run: within 150 ms the node answered "database not found" for acknowledged points, and acknowledged writes that its own cluster never saw. | The cluster's ID was compared only with what the running process had read, and a new process has read nothing. | A node keeps the ID in its folder, or is given `--cluster-id`. |
| A query with a token that had just been revoked got 403, not 401, about one time in thirty. | The model check of revocation, on a node other than the one that revoked. | The node accepted the token from its old catalog, and after reading the tail reported it as lacking a permission. | A token that is gone gets 401. |
| The same, one time in fifty, after that fix. | The same check, during a partition. | The fix read the tail a second time to learn why it had refused, and fell back to 403 when that read failed. | The status follows from the first read. |
| With `accept_partial=false`, a 400 blamed a valid line and not the bad one. | Once in an hour of random faults, on a node that woke from 90 s of pause. The rule that 400 lists exactly the bad lines. | The node did not know the table, so the bad line's type seemed to come first. A clash between two lines of one request was refused without reading the tail. | Read the tail before that refusal too. |

Not explained: in that hour one write of 398,000 got its clean 503 after 5.22 s, against a limit of 5 s. It was 1.4 s
after a one-minute partition from the store had healed, and all five nodes fired their 4 s deadlines up to a second late
together. The machine had twice as many runnable threads as cores, but the checker itself did not stall, so catching up
probably shares the request threads.

## Mistakes in the tools

| Mistake | How it showed | Fix |
|---|---|---|
| The recovery benchmark counted four errors at "healthy" nodes. | All four were at the victim. A request that began in one trial kept that trial's victim when the next began in the same millisecond. | A second of calm between trials. |
| The upgrade stories reported that an old node "ended by itself". | The exit was the one that the story demands, and the general rule against exits then counted it. | The story checks the exit and its message, and starts the new binary before the general rule looks. |
| The first hour of random faults ended with one "wrong answer" of the mix. | Two one-minute store outages came 2 s apart. One request's back-off skipped the gap, and it gave up after 120 s, which counted as wrong. No data was involved. | None yet. Leaving outages out of the 120 s was tried and taken back, since it loosened the limit. The mistake can recur when two outages adjoin. |
