# Erasures between sites

Testers of 0.9.0 found a dozen ways in which a promotion or a `rejoin` destroyed rows on a guess, or showed erased ones. They had three causes.

## A period crossed as an order

What `retain` does depends on all the other periods, pending ones included. Replayed at a site that had others, it took other rows.
Now the records of periods are replayed on the last catalog that both sites have, and only what each *took* goes on: tables, and a time.

The first plan was to send the catalog's own records of final expiries. A standby's head must stay readable by 0.9.0 until the level rises, and the replay needs no new form there.

| At a promoted site | Form | Taken back by |
|---|---|---|
| The period still stood at the old primary | A shortening that never becomes final | A longer period |
| It had been lengthened again | A deletion of the earlier times | `undelete` |
| The same under a rollup, whose figures a deletion would take | The time is closed, and nothing is sealed | `table retain` with a longer period |

The random model of `crates/catalog/tests/catalog/reprieves.rs` found two mistakes in this. Both let a table escape a period that the cut still had pending.

## What was hidden became final by itself

| Way to keep a deletion's rows | Against |
|---|---|
| A mask that shards never carry out | Flushes, merges, retirement and rollups would each need an exception |
| A hidden restored copy of the cut | A node must run the restore, so it cannot be in the promotion's entry |
| A list of parts, as a late undelete has | Later deletions that lapse meanwhile would have to be kept for it too |
| **Hold the horizon, by a record that a lowering names** | The whole undo history grows until the deletion is settled, and a switch is refused |

The last keeps every rule of the past as it is. Data comes before room: not even a full store gives that past up.
Below the level of 0.9.1 there is no such record, and a deletion is kept for the undo window.

## A full standby deleted ahead of its cut

It now deletes only after a cut. The bundled store lets a small object replace a key in its reserve, so the standby puts one byte and then replaces it.
That needs no change in the store. It does so only if at least 1 MiB would be freed, and spends half of that at most, or 16 MiB.
A cut with an object over 256 KiB does not fit, so a full standby behind a busy primary stays stuck until it gets room, and says so.
