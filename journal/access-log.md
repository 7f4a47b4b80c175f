# The access log

## The problem

A read, an overwrite, four bad sign-ins and two forbidden requests left no row in `system.audit` and no line in a log. `system.audit` cannot take them: each of its rows is a commit to the catalog.

## Where the lines go

Only the last was built.

| Option | Against |
|---|---|
| A system database | A flood of bad sign-ins would compete with the devices' writes, and the log would be away whenever the store is |
| The process's own log | Its one queue drops lines by arrival, so a flood would hide a change |
| **A file, behind a queue of its own** | A crash loses what is queued: up to 50 ms of reads, and the present minute's writes |

## One entry for each request

A task-local *visit* is begun by the protocol's adapter, and filled in by whatever the request passes: the token's name in `identify`, the text in the engine, and the outcome at the end.
Its line is written when it is dropped, so a request whose client has gone has one too, with the outcome `unknown`. No handler has to remember the log, and a new route is logged without a word.

A deed has a line of its own, written where it is committed. The first design gave one line to a request. But InfluxQL runs its later statements while the answer is already going out, after that line, so `SELECT …; DROP MEASUREMENT …` would have hidden the drop.

## Writes

A write makes no entry. Each thread adds it to a map of its own, by a keyed hash of the token's name and the database. The figures of `system.tokens` would have cost nothing more, but have neither the database nor an address.

## What gives way

| Entries | Bound |
|---|---|
| Refusals | 100 a second, with 10,000 saved up. Anybody can cause them, and at the node's full rate they would write 20 MB a second |
| Reads and refusals | 16 MiB of the queue |
| Changes, writes and backups | 24 MiB |

## Backups

The command reaches only the bucket, so no node sees it.

| Option | Against |
|---|---|
| A deed in the catalog | A backup of a stopped cluster would add an entry, and a move and a migration both rely on there being none |
| Logging pins | The bundled store's backups take a snapshot, and no pin |
| **A small object that the command adds to and nodes empty** | Two requests a second to the store for the whole cluster. A backup with keys that can only read leaves no line, and says so |

## Proxies

The HAProxy that ships passes connections on whole, so it cannot add a header of HTTP, and PostgreSQL's protocol has none. So one flag covers both `X-Forwarded-For` and the PROXY header.
The header is optional, so that nodes and proxy can be changed one after the other. In return, a named proxy that sends neither lets its clients claim any address.

## The cost

The utility mix at a tenth (3.2 million points and 500 queries a second), on 8 cores with the store in memory, for 22 s each, in turn:

| Cluster's cores | First | Second | Third |
|---|---|---|---|
| Without the log | 3.10 | 2.71 | 2.68 |
| With it | 3.11 | 2.69 | 2.78, beside the profiler |

The noise is larger than the cost. The profile gives the log's thread 0.40% of the cluster's samples, beginning and ending entries 0.27%, and adding up writes 0.11%. A query's line has about 375 bytes, so the whole mix would log 160 GB a day.
The mix used the operator's token. Sign-on and the limits were not part of this.

With those, `tests/clients/cost_of_guards.py` runs three clusters side by side, in the hope that they share the machine's noise. They do not share enough of it: [three runs](../docs/performance.md#the-access-log-limits-and-sign-on)
lie between 7% less and 9% more. A fourth, at 0.04 of the mix on a busy machine, gave 4% less with limits and the same with a signed token. A fifth, on a machine so overloaded that writes took seconds, gave the same with limits and 24% more with a signed token.
Each cluster places its databases by itself, which may be the scatter. The 2% is therefore not shown.

## A second test

It went by the manual, on running clusters, with an issuer of its own.

| Tried | Outcome |
|---|---|
| 45 expired, forged or misdirected tokens, by 18 ways in | All refused, each with its line |
| A token that expires during a query, a feed, a cursor and four kinds of write | Each ends, and nothing is saved |
| A new key, a withdrawn one, and an issuer that fails or hangs | As documented. A PostgreSQL connection outlasts a withdrawn key, which the manual now says |
| About 100 changes by command, SQL on each protocol and InfluxQL | Each has a line. [One read had none](bugs/access-query_hides_from_the_log.md) |
| Three nodes on one file, on a disk that fills six times | No entry missing or doubled |
| Limits with a standby, two switches, a paused node, both kinds of restore and a lowering | As documented. Tables without time are outside a token's rate, which the notes now say |

Not tried: a real issuer, one behind TLS, limits in a cluster that still has nodes of 0.8.1, and a promotion.
