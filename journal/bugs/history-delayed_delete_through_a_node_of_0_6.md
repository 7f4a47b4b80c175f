# A late delete through a node of 0.6.0 erases a later row

Script: `tests/bugs/history/bug_delayed_delete_through_a_node_of_0_6.py`. It is what [the fix for late deletes](../bugs/history-delayed_delete.md) leaves. It ends with the last node of 0.6.0.

**Cause.** That fix needs the asked node to confirm, after its announcement has landed, that its client still waits. Release 0.6.0 asks once, and has no such message.

| Rejected on paper | Why |
|---|---|
| The coordinator announces on its behalf | The store can hold that entry too. Only the asked node knows whether its client has had a 504 by then |
| The coordinator confirms unless a few seconds have passed | That passes the script, but rests on a clock, and misses a client that leaves early |
| The coordinator refuses deletes from 0.6.0 | Every such delete would fail during a roll, against P7 |

**Ended.** No node of 0.6.0 is ever a member beside 0.9.0, and [the script is gone](../scripts-with-old-binaries.md).
