# Bugs found by the history checker and the load tool

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| A node restarted on another cluster's bucket joined that cluster. On an empty bucket it founded a new one. | `wrong-bucket`, first run: within 150 ms the node answered "database not found" for acknowledged points, and acknowledged writes that its own cluster never saw. | The cluster's ID was compared only with what the running process had read, and a new process has read nothing. | A node keeps the ID in its folder, or is given `--cluster-id`. |
| A query with a token that had just been revoked got 403, not 401, about one time in thirty. | The model check of revocation, on a node other than the one that revoked. | The node accepted the token from its old catalog, and after reading the tail reported it as lacking a permission. | A token that is gone gets 401. |

## Mistakes in the tools

| Mistake | How it showed | Fix |
|---|---|---|
| The recovery benchmark counted four errors at "healthy" nodes. | All four were at the victim. A request that began in one trial kept that trial's victim when the next began in the same millisecond. | A second of calm between trials. |
| The upgrade stories reported that an old node "ended by itself". | The exit was the one that the story demands, and the general rule against exits then counted it. | The story checks the exit and its message, and starts the new binary before the general rule looks. |
| The first hour of random faults ended with one "wrong answer" of the mix. | Two one-minute store outages came 2 s apart. One request's back-off skipped the gap, and it gave up after 120 s, which counted as wrong. No data was involved. | Time in an outage does not count towards giving up. |
