# A late half-close at a stalled node gets no answer

Script: `tests/bugs/history/bug_late_half_close_at_stalled_node_gets_no_answer.py`. It is what [the fix for late half-closes](../bugs/history-late_half_close_gets_no_answer.md) leaves,
and that fix's first script. A reader of the changed tests had it put back.

**Cause.** A node that wakes finds a request and then the end of its connection. Behind a proxy, a client that has given up looks the same.

**Attempt.** The node sent the first byte of an answer and waited for a reset. A client that has left the network sends none, so
[its old write replaced a later one](../bugs/history-write_of_vanished_client_overwrites.md). A lost answer is the lesser harm.

**Why both scripts cannot hold.** Through a balancer that passes connections on whole, take two clients. Each sends a write to the stalled node, and a FIN 0.3 s later. One
reads on. The other has given up, saved a later value elsewhere, and left the network. The balancer's kernel acknowledges whatever the node sends to either, so the node
gets the same packets from both. Nor can it tell that balancer from a client. It must save both writes or neither.
