# Views, other databases and derived signals

## The problem

A customer has 400 databases, and SQL saw one. A colleague's logic could not be kept, and a figure under a condition expired with its raw rows.

## Views

| Option | Outcome |
|---|---|
| Store a plan, or the columns | It would not follow new columns, and plans differ between releases |
| Put the view's tree in the place of its name | It could take the direct route. But an outer `WITH` or an outer row's column would capture its names, and each would need its database written in. Not built |
| **Plan the text by itself, and give the planner that plan** | Chosen. Push-down works as for a subquery. The cost is the general route: see [the figures](asset-tables.md#figures) |

The text is cut from the statement and not printed from the tree, which does not always read back the same. Rights are the reader's, since a definer's token can be revoked
and its database's name can pass to another tenant.

## Traps in DataFusion

Both were foreseen from how it compares names, and have tests.

- A bare `t` matches `south.public.t`, so a column could be taken from the wrong one. A name of three parts therefore gets its last as an alias, and
  a column of four parts is refused where two tables end alike.
- Two scans are equal if their names and columns are, whatever they read, and equal subqueries may be computed once. So a scan in another database's view has its full name.

`market.price` does not mean another database, since `ten.turbine` is a rollup: the drop of a rollup would silently change what a query reads.

## `INSERT INTO … SELECT`

Its rows become line protocol, so every rule of a write holds without a second copy of it. They are spooled and parsed once before any is sent, so that bad input
saves nothing. New text columns become tags: as fields they would let rows of different sites overwrite each other unseen.

## Not built: a rollup with a condition or a formula

Row 76 is unused. `TableReader` in `segment` already puts filters on every scan of a rollup, so a condition would be a `Predicate` in `RollupRules`. Four
things make it more than that:

- `catalog` cannot name `scan`'s types, and `RollupTerms` is frozen. The condition needs a setting of its own, by names, or the drop of its field must be refused.
- Raw queries must never choose such a rollup by themselves.
- An overwrite can take the last row out of a bucket, which today only a deletion can.
- The point before a range, and open buckets, are read from raw rows, and must pass the condition too.

Until then a scheduled `INSERT INTO … SELECT` keeps such figures, but follows late rows only when it is run again.
