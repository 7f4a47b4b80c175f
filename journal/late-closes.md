# What a late close means

## The problem

A client that has given up and one that has closed only its sending side send the same packet. [Probes](connections.md#through-a-proxy) tell them apart unless
the first has left the network behind a proxy. Release 0.8.1 therefore dropped a change whose close came over 0.1 s after its last byte. That failed both ways:

- It dropped the write of a client that still read, if the node had stalled.
- It missed the wait if the body was larger than the window, under TLS, or once the write had begun. The old write then replaced a later one.

## A proof that was wrong

The journal held that no rule can mend both, since the node gets the same packets from both clients and "must save both writes or neither". But the cluster
differs. Only the client that gave up has written something newer, and [writers already detect that](../crates/stream/README.md#late-batches) for batches that were held up on a link.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Drop every change after any close, unless a header asks otherwise | The simplest, and it also covers a request that was held up together with its close before the node. But every `nc -N` that 0.8.1 answers would stop saving |
| Treat every half-closed write as a late batch | No measure of the wait is needed. But the first write to a new database would fail, and so would racing overwrites |
| Take the wait from the last byte that the node sent | It is never too short. But a client that connects a second before its batch is ready would count as late. It is used under TLS, where nothing better shows |
| Measure the wait, unread bytes included, and treat a write after a late close as a late batch | Chosen |

A receiver remembers what its writers' replies said of their slots and the catalog, ten times a second for 6 s of traffic. After a late close its batches name what it knew when the request
was sent, and it no longer tells a writer that they are awaited. The writer then refuses any that would undo something. A change that is no write has no such test, and is dropped, also if it has begun.

## What is left

- A request that was held up together with its close before it reached the node counts as closed at once. It is the case of any request that is held before a node.
- A late write gets 503 if its receiver has never written to that stream, if members or shards have changed since, or if the writer's fingerprints do not reach back. It is safe to send again.
