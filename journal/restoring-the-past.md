# Restoring the past, and taking a delete back

One `windlass delete` erased 4 million rows for good, and the next backup took them out of that too. `restore --db` loads about a million points a second.
[Cuts](cuts.md) give the state at any second. This is how it is used. Only the last option of each table was built.

## Undelete

| Option | Why not, or why |
|---|---|
| Hide the rows, and rewrite a day later, as for a drop | A segment has one stamp, so no merge could cross a delete for a day. Every scan and every checkpoint's root would carry all of them |
| Set the deleted rows aside as they are rewritten | A second output for every flush and merge, and a second kind of part |
| **Carry the delete out as ever, and copy its rows back out of the past** | Nothing that frees data changes, and the limit on deletions in force is as it was. The rare undelete pays |

The rows go in front of the shard's parts, so whatever was written since wins. That also makes a second copy harmless, so no owner has to record that it is done.

## The copy's table IDs

Segments, their guides and the bounds of parts all name tables by ID.

| Option | Why not, or why |
|---|---|
| The same IDs in both databases | This was the first design, and was announced to those who build on it. But the set of dropped tables is the cluster's, also in release 0.7.0. After a lowering, a drop in one database would destroy the other's table |
| Add an offset | A restore would use up as many IDs as its tables span. That can double them each time, so 32 restores could use up all |
| **New IDs, and a renumbering with each lent part** | The engine applies it as it decodes a root. The copy is an ordinary database everywhere else, and a lowering only rewrites those parts |

A bound in a tag's order cannot always be renumbered, since a group lies where its first table does, and that may not be copied. So it stays in the lender's IDs, with the loan.

## One graft for both

A restore first seeded the copy's first manifest, in its claim. Now the copy is made empty and dropped, its owner lists the parts beneath as for an undelete, and the last entry gives it its name.
Claims are untouched, and a restore that is never finished is destroyed like any dropped database.

## Who frees a shared segment

Counts of references would have to be right across splits, crashes and copies of copies. But a copy never gains a loan once it is whole. So the janitor reads its manifests and
the oldest version of each, and spares what those list. With no copies it reads nothing.

## Final deletes

Dropping the database's past would be simplest, but one customer's erasure would then cost everybody the day's way back. So final deletes stay on record and are applied by whoever reads
the past, and the coordinator rewrites it behind them. A scrubbed segment keeps its stamp, or the deletes that were in force at a cut would no longer reach it.

## The copy has no retention

`restore --db` from a backup copies the periods. A restore of the past does not: its likely reason is rows that went, and it would lose the oldest of them again while the operator looks.
