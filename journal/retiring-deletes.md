# Retiring row deletions

**Problem.** A deletion stayed in the catalog until a wider one covered it, and a table could have 1,000. Whoever deletes one
customer or one bad hour at a time reached that for good: the only way on was to delete rows that were wanted.

| Option | Why not |
|---|---|
| Raise the limit | Puts the day off, while every checkpoint's root and every scan of the table carry the list |
| Merge neighbouring deletions | They differ in sequence, so the union would take rows written in between |
| Prove from manifests alone that a deletion is carried out | A manifest does not say which stamps are unflushed. Forcing a new epoch would, at the price of a takeover |

**Choice.** The coordinator asks each owner in the database to purge, and then commits record 32. This cost a level.

The rewrite had been mere housekeeping. Now an answer depends on it, and three races had to be closed. All were found by
reasoning before the code was written. The first two have tests of their own.

| Race | Rule |
|---|---|
| A batch admitted before the deletion waits in a slow WAL put, and enters the memtable after the purge | A purge first waits for the verdict of every batch seen so far |
| A snapshot kept for a replan, or taken from a tenure that has ended, is scanned under a catalog without the deletion | A retirement invalidates its tables. A snapshot is used only if the table has not been invalidated since it was taken |
| A helper of a shared scan has a newer catalog than the owner that chose the segments | It declines, and the owner does that part |

A deletion that is resent after its retirement is applied again, as one that had been covered always was. That is still
within its request.
