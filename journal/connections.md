# Clients that have gone, are silent, or cannot tell the end of an answer

## A write whose client has gone

A node that was paused for a second woke to a request whose client had long since closed the connection and written a newer value through
another node. The old value won in half of 20 tries. Whether it ran depended on whether hyper read the end of the stream before the request
reached an owner. The same race gave a client that half-closes, as `nc -N` does, no answer although most of its writes applied.

Both clients send the same packet, a FIN. So one of them must lose, unless the node can tell them apart:

| Option | Client has gone | Client has half-closed |
|---|---|---|
| hyper's default | Applied about half the time | No answer, and mostly applied |
| `half_close(true)` | Always applied, and its queries run on | Answered |
| Refuse after any FIN | Dropped | Always 503 |
| **Send one byte, and see what comes back** | Dropped | Answered |

Every answer of HTTP/1 begins with `H`. When the kernel shows the socket in `CLOSE_WAIT`, the node sends that byte ahead and leaves it out of
the answer later. A closed socket replies with a reset, and a half-closed one acknowledges it. `TCP_INFO` shows which, so no wait has to be
guessed. The usual request pays one `getsockopt`, after its time in the queue and before it is inflated. With it, 0 of 20 old values won.

This narrows the exception for abandoned writes and does not remove it: a client can still leave just after the check, or sit behind a proxy
that keeps the connection open. Under TLS a byte cannot be slipped into the stream, so there any FIN counts as gone.

### Through a proxy

A proxy's kernel acknowledges that byte for a client that has gone. The first cure took any client that had waited 0.1 s before its FIN for gone. That
refused late half-closes, which 0.8.0 answered. And the gap cannot be measured: TLS's `close_notify` is data, and the tail of a large body waits behind
the window together with the FIN.

The proxy does learn the truth, from its own client's reset, and then closes. So the node now sends all seven bytes of `HTTP/1.` one by one, and a later one
meets the reset. They are spread over the time that the client has waited (under TLS, since it was last sent anything), from 0.1 to 1 s, since no client gives up in less than its round trip.
That is what a half-closed request now waits. A write is probed before its turn, and with one byte only if it closes at once during that.

A client that has left the network resets nothing, and behind a proxy looks exactly like a late half-close. So the gap still counts where it shows: no change
begins after a late close. Reads by `GET`, and whatever had begun, go on. Where the gap does not show and no reset comes, the write still goes on. [A later rule](late-closes.md) mends both.

## An export over HTTP/1.0

HTTP/1.0 has no chunks, so the end of the connection is the end of the answer, and nginx speaks it by default. Resetting the connection when
a query fails is the obvious cure, and is not enough: if the node itself is killed, its kernel sends an ordinary FIN. So the node sets
`SO_LINGER` to zero when such an answer *begins*, and clears it only on the orderly shutdown after the last byte. Any other end is a reset.

## Silent connections

5,000 connections that sent nothing took all 4,096 slots for 15 minutes. A short time-out for the first request would free them, but only
after that time, and would race with load balancers that open connections ahead of need. Instead a full node closes whoever keeps it
waiting, least harm first: silent, then idle, then stuck. It goes on to the next kind only when none of the first is overdue, because closing an
idle connection can fail its next request. This also took hyper's header timer, which was set for each request, off the path.

Slots were counted by memory alone. With a limit of 1,024 descriptors, clients took them all, and the node could not reach its store.
Clients now get half. 1,500 clients on such a node then had 26,886 of 26,886 writes acknowledged.

## Refusals on a slow link

The node used to read a refused body for 5 s and then answer. A client that needed 12 s to send it saw a broken pipe, and one that sent
`Expect: 100-continue` was asked for a body that would be thrown away. Now the answer goes first. Dropping an unread body starts a task that
reads the rest, so no handler has to remember to.

## Lines older than their retention

These get a 400, which makes agents drop them. So a receiver whose clock is a year ahead must not judge by it: its clock only picks the lines
to look at, and they are refused by the cluster's time under a catalog that was read afterwards. The first version judged a line again in each
round of its request. The simulation found a retention set between two rounds, and with it a refused line that had left its columns behind.
A line that has asked for columns is now exempt.

## What a connection is charged

Each was charged the 64 KiB that it might buffer, and half of the room was for those that are not kept alive. A default node kept 2,048, so 60,000 devices on 6 nodes reconnected 48,000 times a second.

| Option | Verdict |
|---|---|
| A flat 24 KiB | Right for devices. Agents hold three times as much, and so can a stranger with an unfinished head |
| Drop HTTP's state between requests | An idle connection would hold a few KiB. It needs the library's unread bytes, which its detection of HTTP/2 hides. Not built |
| **A base, and the room that HTTP offers to a read** | Follows the buffer as it grows. With TLS, 8,535 connections were charged 28 KiB each and took about 27 |

Connections that were let in can still grow. An eighth past the limit, small buffers are kept small by short reads, and a first head that outgrows its buffer ends its connection.

`experiments/cost-of-rows/devices.sh`, with a default cluster and the placement of 0.8.1, on 32 cores. Every node kept its 10,000 connections, and no device reconnected.

| One run each | Lines saved a second | p99, ms |
|---|---|---|
| Plain | 43,684 | 2,197 |
| With TLS | 59,993 | 47 |

**The target of 25 ms is missed.** One node logged for all, and took over four cores. A write cost about 250 µs in all, with a flat profile of which a fifth is waking threads. A prototype with a flat charge had 76 µs and 12 ms on 9 cores, and the difference is not explained.

## Spreading senders out again

A sender stays with its node while its connection lasts. After a roll of six nodes the first had 1,992 connections and the last 43, and the last had given every refusal before its turn.

| Option | Verdict |
|---|---|
| A node with more than its share closes the rest | Fewest reconnections, but needs a message with each node's count, and never ends for clients that know one address |
| Close only those that came while a node was away | A client that picks at random goes back to that node one time in six |
| A short life for every connection | At 20 s, 60,000 devices make 3,000 handshakes a second for ever |
| **After a node has come, close each older connection once, within 20 s** | Even for any way of picking, and costs nothing in calm. A life of 10 to 20 minutes covers what the cluster cannot see |

In a simulated roll no node had over 1.45 times its share, where the last would have 2.5 times. All were within 15% of it 22 s after the last start.
