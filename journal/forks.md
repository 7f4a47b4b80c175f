# Forks, and rehearsing a release on them

[forks.md](../docs/operate/forks.md) and [rehearsing.md](../docs/operate/rehearsing.md) say what users see.

## The problem

A roll from 0.8.0 said "the release passed", while one stored view went from 48 to 46, another from 71 to 23, and a third began to fail. The roll's judge now compares views, but only
once a node of production runs the release, on data that moves, and never after the raise.

## Where a fork's reads go

Only the last was built, so the others have no figures.

| Option | Against |
|---|---|
| A query node of the new release in the cluster | It is a member with the right to write, and can try no flush, raise or lowering |
| A restore of a backup | It copies every segment |
| A second bucket in the nodes | The earlier release could not run on it |
| A proxy that lays one live bucket over another | The fork would list what the source puts later. A starting node takes a later entry, slot or segment for proof that its own catalog has lost its end |
| **The bundled store, over a fixed list of the source's objects** | The list costs a request for each 1,000 segments |

The list also spares tombstones, since a delete strikes a line. It comes from the backup's own search for one state, which here notes segments and the catalog's history
in place of fetching them, and does not list `past/`. The store's lookups, write channels and snapshots know nothing of the list, so they are off in a fork.

## What keeps the source safe

| Way in | Closed by |
|---|---|
| A put or a delete | One process has the keys, behind a type with only `get` |
| A call to a member or a standby | One entry forgets them all, and the bucket is closed to nodes until that is stored |
| A variable in the operator's shell, such as the segment store or an advertised address | A fork's processes inherit none |
| A client of the source that finds the fork on a node's port | Those ports are refused, also while that node is down |

## Telling a change from noise

Both forks stand still, so live writes cannot disturb a comparison. What is left is time, chance, the order of rows and of sums, and ties under a `LIMIT`.
A query that differs at first is asked up to nine times of the present release, and eight times of the new one between those. Only what is steady in both counts.
The roll's judge allows floats a millionth, and further places of a decimal. Here stored floats must be equal, and computed ones agree to nine digits.

## Figures

From single runs on a machine with three times more work than cores. The command and the forks' stores were debug builds.

| Rehearsal | Took |
|---|---|
| The Brightwater catalog, 80,000 tables and 5 million columns with few rows, between release builds of one level | 23 s: 7 to fork twice, and 5 for each replay of the catalog |
| Three small tables, from 0.8.1 through the raise and back | 18 s, of which the lowering took 13 |

`tools/check/rehearsals.py` named each of five planted faults in its stage, and passed 20 sound rehearsals from 0.8.1 under load.
The second row found a real change at its first run: a view's quotient of decimals went from `Decimal128(19, 10)` to `Decimal128(38, 18)`.

The Brightwater catalog was later rehearsed from 0.8.1 through the raise and back, with release builds. The source took 600,000 points a second on 8 cores of its own, with its store in memory.
The rehearsals ran on other cores, which had three to four times more work than they could do.

| | Took | Source's write p99 | Its latest-row p99 |
|---|---|---|---|
| First | 87 s, of which the lowering 20 | The same | The same |
| Second | 182 s; the source was stopped halfway | 5% more | 16% more |

That is one run, against the 49 s of it that had no rehearsal, and its latencies come in steps of 5%.

## Wrong guesses

- That a fork copies no segment if its store does not. Each shard fetches its newest 128 MiB into the cache at a takeover, so a test's query was answered after the source had erased the segment. A fork's cache is now 64 MiB.
- That `/api/node/compact` could be the rehearsal's merge. It merges every shard, and so would read all of production. Past `--merge-up-to`, ten flushes make only the samples merge.

## The sample of recent queries

| Option | Against |
|---|---|
| Put it in the bucket, so that a rehearsal needs no node | Texts hold data, so every erasure, backup and standby would have to learn of the object |
| A reservoir of queries | With 5,000 lookups a second it would hold nothing else |
| A shape from the syntax tree | The commonest queries are answered without one |
| **In memory, by a hash of the text without its values and digits** | Chosen. Numbered tables and databases share a shape, so 80,000 tables do not fill it |

Tokens take turns at the 500 places, so one that sends a new text each time displaces only its own.
A sample brings queries that nobody chose, and one long ordered answer would have made every rehearsal end in "could not be compared". So each column's order now has a digest.
