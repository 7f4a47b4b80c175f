# Tables without time

## The problem

An analyst's trial on three years of turbine data had to give every asset row the time 1970, could not change one, and would have lost them all to
a retention. Wanted: a million rows under a primary key, changed by SQL, seen at once on any node, in backups, and not in the catalog's log.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| A measurement whose rows are all at one time | A write is atomic only for a line, cannot refuse a key that is taken, and cannot set NULL. A deletion is a catalog record, 1,000 to a table |
| A head object for each table, swapped by conditional put | Each query would read it beside the tail. The change and its deed would be two commits. A swap whose reply is lost needs nonces in the head. A drop, a lowering and a cut would each race a second arbiter |
| One object for each table | A row's change would write 40 MB |
| A base and deltas | Cheapest for scattered changes, but every read merges, every `INSERT` must still look its key up, and somebody must compact |
| **Pages in key order, copied on write, with the index named in the catalog** | Chosen |

With the pointer in the catalog, the rest exists already. The read of the tail makes a query fresh, the deed makes a resend harmless, a
database's settings follow its drop and undrop, and a catalog sequence names every table's state for a backup or a cut. The price is an entry for each statement,
and that such an entry counts as a change of topology, so queries in flight begin again. Statements also push older rows out of `system.audit`.

- **Garbage needs no clock.** An object's key has the version that its writer set out to replace. Once the table has another, the object is listed or
  never will be. Time only spares readers.
- **No announcement.** An order is announced because it may land after its client has gone. These changes are conditional on the version, so a late one
  takes nothing that was acknowledged since. That is why `DROP TABLE` is conditional too.
- **Memory.** An edit merges a sixth of the query's memory at a time into pages that nobody sees yet.
- **Starvation.** A long statement loses to every short one, so after two losses it notes a turn. The first design kept the version when it did. Short
  statements that were already under way would then have cleared each turn, so a turn now gives the table a new version.
- **Loading.** A statement holds 100,000 tokens. A million shuffled rows would be over a hundred statements that each rewrite every page, hence `/api/v3/rows`.
- **A lost page is not given up by itself.** An empty page under its key would leave nodes that cache the old one showing other rows.

## Mistakes that tests found

- An `UPDATE` counted a row twice, and missed its two different values, if a join's matches fell in two merges. They are now sorted by key, and no merge parts them.
- Two seeds of 30 differed from SQLite: it refuses a NULL in a required column even if `ON CONFLICT` would pass the row over. Now so does Windlass.
- A token that may only write could read through `INSERT … SELECT`, since the direct route takes the grant as checked. Such a statement now takes the general route.

## Figures

These are from one run of `tests/clients/time_assets.py`, on three nodes of a **debug** build, on 27 cores with a load average over 40. They show
how the costs grow, and no more: the small table's are mostly noise. An optimised build has not been timed.

| Median, and worst, in ms | 1,000 rows | 1,000,000 rows |
|---|---|---|
| Loading shuffled CSV, once | 610 | 15,822 |
| A sum, cold | 53, 84 | 395, 533 |
| A sum, cached | 8, 139 | 7, 12 |
| Reading one row by its key | 9, 20 | 6, 14 |
| Updating one row | 43, 450 | 18, 35 |
| Inserting one row | 35, 117 | 14, 27 |
| Updating every row | 48, 73 | 1,501, 1,758 |

A device's sum took 2.7 ms from its table, 13 ms through a view and 12 ms from another database. `INSERT … SELECT` of a million rows of time series took 2.8 s.
Six clients that changed one row through three nodes got 20 statements a second, and the slowest waited 979 ms. The device's sum took 2.8 ms beside them.

## The way back

`Undo::Clearing`: the level falls once every table and view is dropped, also in dropped databases that can still return. Nothing is rewritten. A release
that knows `asset/` goes on sweeping it after the lowering. An older one copies what is left into backups, and never reads it.
