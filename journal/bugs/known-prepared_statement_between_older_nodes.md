# Between older nodes, a prepared statement runs with its previous values

Script: `tests/bugs/known/bug_prepared_statement_between_older_nodes.py`. It is what
[the fix beside an older node](../bugs/known-prepared_statement_beside_older_node.md) leaves.

It takes `flightsql-dbapi`, one statement that is run twice, and a balancer that spreads calls, which 0.5.0 and 0.6.0 document as unsupported.

## Ways that were weighed

| A new node would | Why it fails |
|---|---|
| Push an older node's values out, by binding 1,024 statements of its own there | It cannot tell when. The script's calls are milliseconds apart, and a push between a sound binding and its run fails that run |
| Give out handles for which older nodes keep no values | The script's handle comes from an older node. And a client that moves to one during a roll would fail until it prepares again |
| Refuse a run while an older member cannot be asked | Built and measured, with a client that stays on the new node. While a node of 0.6.0 finished one download in its planned stop, 479 of 613 runs failed, against none without it. Idle restarts failed none of 729. It cannot help once that node has left, or in the script |

## Proof that no fix exists

**All calls reach nodes of 0.5.0 or 0.6.0, as in the script.** Node A is sent values, node B later ones, and A the run, with the handle and nothing else.

1. A answers from its own memory, by released code. So the answer changes only if something reaches A between its binding and its run.
2. A's earlier values can be removed in two ways: by a Flight call that names the handle, or by ending the process.
3. The handle is random, and is known only to the client, A and B. Those releases list handles in no answer, table, metric, peer message or stored object. So no new
   binary can name it, or even learn that a statement exists.
4. So a new binary would have to end every older node before that serves a run. Then no roll would have mixed releases, and it would fail requests, against P7.

**The later values reach an older node that the new one cannot reach, or that has just closed its port.** The new node holds earlier values and is sent the run.

1. Take a second history in which the client sent nothing to the older node. Only that node's memory tells the two apart, and it cannot be asked.
2. So the new node does the same in both. In the first it must not run its values. In the second it must, by P7: that is a client which stays on one node while
   another restarts, as in every roll.

It runs them, which keeps the documented use working. Both cases end with the last node of 0.6.0.

**Ended.** No node of 0.6.0 is ever a member beside 0.9.0, and [the script is gone](../scripts-with-old-binaries.md).
