# Which start of a store process has the say

An independent tester lost acknowledged puts in four ways around [the quick restart](store-heals-itself.md). In each, something vouched for more than one run in one seat.

| What was forgotten | Where it is kept now |
|---|---|
| That the disk was behind | The floor is in the mark and in the memo |
| That the seat, or a neighbour, had changed | A replica strikes the void tickets from its memo before it answers a survey |
| That a run had started without one peer | The run claims its seat there when that peer returns, and the other peer tells it too |
| That a copy had taken the seat | Each replica listens to one run of each other seat |

## Naming runs

| Option | Why not |
|---|---|
| A new generation at every start | An old disk must then exit, or a replaced machine that reboots takes its index back |
| Store level 4 | Nothing would be fixed until the operator raised it, and a store founded by 0.8.1 could not go back to 0.8.0 |
| The run inside the handshake's nonce | It leaves 48 fresh bits |
| **A fixed start of the nonce, and the runs after the proofs** | Chosen. 88 bits stay random, the proofs cover the rest, and older releases see nothing new |

| Option for ordering them | Why not |
|---|---|
| Whoever surveyed last has the seat | Two runs that survey in opposite orders get one peer each. A late message of a dead run ousts the living one |
| Numbers in a file | A sync at every start of a peer, on a disk that may be full. And a given-up disk with a fast clock would oust running processes |
| **Numbers in memory, for each group** | Chosen. A claim names the latest forerunner that it knows, and fails against a later one |

A run's number is above that of its disk's last, and at least the time, which only spares a restart: without that, a run that died when just one peer had heard it could outrank its successor.
If both peers forget the copy and listen to its original again, they refuse the copy in turn, since it has not heard what the original did.

## The floor

Writing no memo below the floor is safe too. But every restart under load is below its floor for a while, and a crash then would need both peers. With the floor in the memo,
the process goes on whenever its peer has those entries. A disk that is vouched for inherits only its forerunner's floor.

## Tickets

A replica had one ticket, which any survey changed. So the third's restart voided a crashed process's memo, and a replica below its floor voided its own every 25 ms. There is now one for each seat, which changes
with that seat's run or the group's members. The memo named the version of the whole seating, and now names only the members. That alone would let a seat pass away and back unnoticed. It is safe because a newcomer
surveys two of the three former holders: either the one that gave the ticket, or the memo's owner.

`models/restarts.pml` finds each of the four losses when its rule is taken out. It also showed that the runbook's condition for `stores trust` was too weak: the third must have reached the other peer, and not just be running.

## Limits and cost

A process of 0.8.0 or earlier names no run and listens to any. A resumed snapshot of a machine's memory has its original's run.
A crash in the few milliseconds between claiming a parting word and writing a memo still needs both peers.

Each new link takes one more round trip, and each message between replicas looks a run up under a lock. A replica that starts behind syncs its mark twice. None of it was measured.
