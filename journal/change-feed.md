# The change feed

## The problem

A consumer that polled `time >= last seen` missed 3% of the rows, because rows come late. The streams already hold every row in order. But slots last a minute,
the catalog forgets routes and names, and deletes are in the log and not in the streams.

## One rule for the order

A slot is cut under a catalog, and carries its sequence as a stamp. A series changes streams only by an entry, and each writer refuses what that catalog does not route to it.
So a series' rows in the old stream are stamped below that entry, and those in the new one at or above it. Deletes and renames divide rows by stamp in the same way.

So every entry that concerns a database is a barrier, and between barriers its streams are independent. The feed knows nothing of shards, ranges, orders or generations.
A split is nothing to it, and a change of partition is the same as a move.

To pass a barrier, a consumer must know that a quiet stream has no earlier slot still to come. The writer says so with each answer, as a *horizon*.

## Choices

Only the option in bold was built.

| Question | Options |
|---|---|
| What a cursor holds | A place for each range, as owners keep: it grows with the shards, and ranges of two orders cannot be compared. A place in every stream: each request asks every writer. **A place in each stream that carries the database** |
| Old routes, and the name before a rename | Replay the catalog from an old checkpoint, on any node that a cursor comes to. **The draft adds a note to the entry**, which is deleted without having been set. Routes are compared when the entry is sealed, so no later way of moving a shard can forget it |
| Which names a row has | The present ones: a filter on a renamed field would silently miss the rows from before. **Those of its time**, by undoing the entries that the cursor has not passed |
| How new rows reach a node | Each request asks the writer: 100 consumers of one database fetch and unpack it 100 times. A subscription: state at the writer, and flow control. **One held question for each node, database and stream, at most every 30 ms** |
| The condition | A query over each batch: about a millisecond of planning each time. Only what scans can test: not SQL. **DataFusion's expressions, planned as a query's and kept** by the kinds of the columns that they read |
| A slot that a repair gave up | It looked like one without rows, which is a skip. **It lists each lost part with no bytes** |
| Rows of a dropped database | Deliver them before the event: no grant names that database any more. **Announce the drop, and leave the cursor where it is** |

A first design read trimmed slots under their own keys, which needed each slot's generation and a get for each part. The reels of [the past](../docs/use/past.md) replaced it before it was built.

## First figures

`tools/load/feed.py --repeats 1 --seconds 30 --warm-up 45`, three times, on an idle machine of 32 cores: the whole mix on 6 nodes, with 100 filtered consumers in every other window.
Each run draws its own consumers. Each window with them had about 1,200 probe rows, and all of those came once and in order.

| Consumers | Cores without | With | Added | Answers a second | Delivery p50 / p99 / slowest, ms |
|---|---|---|---|---|---|
| Spread by traffic | 2.11; 1.95; 2.23 | 2.58; 2.54; 3.14 | 22%; 31%; 41% | 468; 591; 528 | 12 to 14 / 31 to 32 / 48 |
| All in the busiest database | 1.96; 2.06; 1.99 | 3.00; 2.60; 2.69 | 53%; 26%; 35% | 874; 871; 1,170 | 11 to 14 / 33 to 35 / 52 |

**The target of 100 ms is met, and that of a fifth of the CPU is missed.** The estimate beforehand was under 0.4 cores. No profile was taken, so these causes are guesses, and none was tried:

- The pace of 30 ms leaves two thirds of the time unused. At 65 ms there would be about half the fetches and wake-ups. A node's lanes should then share a beat, or a database on two streams can wait twice.
- Each consumer of a whole database looks up every table's schema again, in each request and after each barrier. A slot's rows could carry those for all.
- Every new column is an event, and so an answer, for each consumer of its whole database.

A condition on all of a database's tables first failed for good if any of them had text under a number's name, which the mix has. Such text is now NULL.

## The way back

Row 91 is one message, the notes, and the empty parts. Requests are refused as soon as a lowering begins, older releases pass over the notes, and a lowering waits for all slots to be trimmed.
A cursor that has an entry of a lower level ahead of it gets 410, since that entry lacks its notes.
