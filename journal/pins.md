# Pins

## The problem

Only a shard's owner could keep an object alive. A new owner waited 30 s before it deleted what it had compacted, and then asked every member, taking silence for no.
A backup of S3 had to find a moment in which nothing was trimmed. Followers make the first worse: an owner compacts after nearly every flush, and deleted the
inputs at once.

## Options

Only the last of each table was built. The figures are computed.

| For a member that reads | Why not, or why |
|---|---|
| No pin for short scans, which start again on a missing segment, and a pin for each long one | Two mechanisms. A long scan costs two commits and a read of the manifest, and is not known to be long until it has begun |
| One pin for each node, renewed as its readers move on | A deletion waits for two renewals. At 5 s, 150 nodes add 30 records a second to a log that is kept for ever |
| **A pin says who reads a shard, and the deleter asks that member** | Two records in a follower's life. The question also tells the follower of the new manifest, so a deletion waits one round trip, or for the scans that had begun |

A former owner must have its pin before the new owner can delete, so the draft writes it with the move. It goes by what an intent did to the shards, and not by the
kind of record, so new kinds of move need nothing. The raise to level 70 gives every member a pin on everything, for scans from before it.

| For a backup | Why not, or why |
|---|---|
| Hold back only deletions, and read again the manifests that a trim has passed | Still a search. With 150 streams there are 30 trims a second |
| **Hold back all that relies on a flush**: floors, freed slots, closed streams, retirements, seals, notes of progress and of manifests, forgotten ancestors | Any manifest from during the pin then suits any later catalog. Slots stay because floors do, so no writer knows of pins |

The command is no member and has no peer secret, so it puts its own entries, as a node does whose coordinator is silent. It pins only after one look has been spoilt:
the bulk is then copied, and the backup of a stopped cluster writes nothing.

## A wrong guess

The first version left the deleter's own shard out of the heirs whose owners it asked, since a compaction waits for its own scans. But the sweep after a takeover does not, and
it deleted a parent's segment under its own node's export. The staged race for the heirs found that before it was in use.

## The way back

Before the level falls below 70, followers must have ended and no backup may run. A former owner's pin can simply be ended, since the fixed wait returns with the level.
`Undo::Waiting` does not do that yet.

## Left

- A pin of one shard's slots, or up to one cut, will be a new `PinKind`.
