# A store replica does not trust its disk

## The problem

Raft is safe only if a replica remembers its votes and the entries it acknowledged. A disk restored from an image, a
replaced disk, a log cut short at a flipped bit and a drive that ignored a sync all break that, and the replica cannot
tell. With three replicas one such disk is enough: an entry is on A and B, A forgets it, and A and C elect a leader that
never had it.

## Options

| Option | Why not |
|---|---|
| Change the membership: remove the replica, add a new one | Covers only a loss that someone has noticed, and needs a working majority to do it |
| On start, hear from both peers and copy the most advanced log before voting | Correct, and the first design. It needs a second way to move a log, outside Raft, with its own truncation and snapshot cases |
| On start, hear from both peers and *vote as if* that log had been copied | Chosen |

The replica adopts the highest of the three votes and takes the later of its peers' log ends as a floor. It supports no
candidate below the floor, itself included, and the log arrives by ordinary replication. openraft needs no change: the
floor is a filter on vote requests going in and out. The floor could be an uncommitted entry that its holder then loses,
so the survey is repeated until the floor is reached.

Because of this the disk code has one rule for every kind of damage: keep the entries that still form a chain, and treat
the result as an old disk. Each record names its predecessor, so a truncation needs no record.

Membership never changes either. A dead process is replaced in its slot by one with an empty disk. The danger is the old
one waking up, so an empty disk takes the next generation of its slot, and peers store that before they answer its survey.

The price: a process that restarts while another is down cannot serve until that one is back or replaced.

## Can the tests fail?

The fault tests passed on their first run, which proves little, so each rule was taken out in turn.

| Taken out | Caught by |
|---|---|
| The floor | All four spoiled-disk tests: an acknowledged object is missing |
| The round that confirms the lead for a read | At first, **nothing** |

The linearizability test had kills and pauses. A paused leader reads the new leader's messages as soon as it wakes, before
any client's request, so it never gave a stale read. Relays between the processes now cut a leader off while clients still
reach it. With those, both the history check and a direct test catch the missing round.

Adopting the highest vote has no test that fails without it.

A kill keeps the page cache, so only real power loss tests the syncs. Three machines lost power together three times under the
`ledger` example, and once one of them also lost its disk: 34,829 acknowledged puts, none lost. A build without the log's sync
lost an acknowledged object at the first cut.

## Bugs

**A snapshot threw away a replica's own bodies.** Found by rereading the claim "a committed body is on two disks". A
snapshot holds keys only, and installing one dropped the log, with the bodies of entries that were logged but not yet known
to be committed. After a kill that is every entry since the last checkpoint. They were fetched again, but meanwhile only one
disk might hold them. A chunk is named by its log index, which does not tell a committed entry from a rival, so the state
now records where each leader's entries begin, and the replica keeps the bodies that match. The first test for this depended
on when the leader trimmed its log, and failed with and without the fix; it now waits until the leader has given the
follower up. Without the fix it shows the one refetch.

**A good copy was refused for 100 ms.** Found by the damaged-body test, once followers were no longer told of each commit at
once ([store-speed.md](store-speed.md)). With the leader's copy damaged, the followers had the chunk but did not yet offer it,
and the get failed with 503. A read now keeps asking for 1.5 s.

**A stalled store used up its client's file descriptors.** Found when the benchmark died on an overloaded machine. Every
waiting request was a new connection. A bound of 200 for each endpoint saved the client, and was still far too many for
the store ([store-speed.md](store-speed.md#collapse-under-a-fleet)).

**Restore refused an emptied bucket.** Found by the cluster test of a real recovery. A node tests conditional puts before it
finds the bucket empty and exits, and can leave its trial object. Backup and restore now ignore those.
