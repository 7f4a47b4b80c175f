# Connections at the limit

**Problem.** With a zone cut off, [every node stood at its limit of connections](utility-mix-on-separate-machines.md#the-three-failures-from-the-logs), and accepted 2,000 to 5,600 a second.
Past seven eighths of the room each answer closed its connection. That closes exactly the ones in use, whose senders open others at once, and keeps the spares that a slow second had left in their pools for 15 minutes.
The door's queue held up to 5,000 more.

| Option | Verdict |
|---|---|
| Close the connections that have been idle longest | In a fleet with a fixed interval those are the ones just about to send, and such a request fails. Not built |
| Close after the answer, but only those that send seldom | Races with nothing, but never reaches a spare, which gets no answer |
| **Both, by each connection's last pause** | One that was busy and has stopped is a spare, and is closed. One that pauses for 2 s or more is closed with its answer. The busy ones stay |
| A bound on the number of waiting writes | Would refuse the writes of a failover on a node with 10,000 devices. Not built |
| **A shorter queue once connections are spent** | Only a queue that has moved for a second is cut, to half a second of work |

The last sixteenth of the room still closes every connection with its answer, so that a probe gets in, [until a sixteenth are passing](bugs/limits-reconnects_hold_node_at_its_limit_of_connections.md). Closing a spare can race with its next request, which closing by the answer could not.

In the model of the door, a flood of twice the capacity has over 900 writes waiting, and under 300 once connections are spent. Both save the full capacity.
