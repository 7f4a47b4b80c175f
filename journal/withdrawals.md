# Revocations and final erasures cross between sites by themselves

[standby.md](../crates/standby/README.md#what-goes-ahead-of-the-cuts) says what users see.

## The problem

Both came to a standby only in a cut. A full one took a revoked token for 45 s and on, and `rejoin` only printed those that were stranded. A database's drop had a path of its own.

## Options

Only the last was built, so the others have no figures.

| Option | Against |
|---|---|
| Answer nothing past some lag | A standby is most wanted when its primary is gone |
| Fail every query of a table with an erasure | One customer's erasure ends all dashboards of a standby on a slow link |
| Empty notes, as for databases | A full store takes 64 bytes for a new key, and each query would have to list them |
| Apply the later entries whole | Trims and retired deletions rely on segments that the standby lacks |
| **List what they take away in the head** | It is a new form of the head, so it waits for the level |

A *withdrawal* is read from an entry's records, by IDs, which the two sites share up to their fork. One list serves three readers:

| Reader | Does |
|---|---|
| A standby's log | Gives out its catalog without them, as if by one more entry. So tokens, scans and rollups needed no code of their own |
| A promotion | Writes them into its entry, so that nothing shows again in between. It uses [the forms that can be undone](bugs/standby-promotion_drops_source_of_clients_copy.md) |
| `rejoin` | Has the primary commit those that concern what both sites had. The merge passes over those entries, since the stranded rows came after them |

## What is not carried out

A restore, an `INSERT … SELECT` or an `INTO`, and then a drop or a shorter period, is a move. So is a new rollup and then a shorter period. A promotion that made only the drop would lose old rows, as [an earlier fix did](bugs/standby-full_standby_deletes_segments_of_new_copy.md).
So such a drop is hidden, and not carried out. That used to hold for any drop while the primary had a new database. Deletes are always carried out, or a periodic `INSERT` would keep erased rows alive.

`rejoin` does not repeat erasures unasked. A delete cannot be placed beneath the primary's later writes, since compaction has given those and the older rows one stamp.

## Wrong guesses

- Setting the veil only when a node shows a cut. A node that only scans for others never does, so it is set at each read of the head.
- Stating a shorter period as a delete. That takes the rollups' figures too, so periods are replayed, the longer ones among them.
- Letting a look take as long as it likes. It holds its cut, and after a healed partition no sweep ended. I first blamed reading until a reply is empty, which a busy log
  indeed never gives. The cause in that test was a question that the partition had swallowed, so a look now ends once eight cuts have passed it.
