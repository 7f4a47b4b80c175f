# One database's queries must not hold up another's

## The problem

Four slow downloads took every seat for large scans at an owner, and another database's `SELECT *` waited 30 s and failed. Beside
600 heavy queries, 77% of a small tenant's point queries timed out. Each shared thing was first come, first served, and the heavy
tenant had always come first.

| Shared thing | How the small tenant lost |
|---|---|
| An owner's 512 cursors | The check came before the scan, so even a scan that needs no cursor was refused |
| Seats for large scans | All were held by exports that moved at their clients' pace |
| Compute threads | A queue of the other's slices |
| The asking node's 512 queries, and their memory | 503 |
| Query threads | A poll of a heavy query lasted 128 batches |

## Options

| Option | Why not |
|---|---|
| A quota for each database | It needs set-up, and wastes an idle cluster |
| Fair queueing by work done, as for writes | A seat is held for as long as a client likes, so its cost is not known when it is given out. Perfect order does not help if nothing is ever free |
| Breaking off the slowest export | It fails a lawful query |
| **Leaving room** | Chosen |

A database may take a turn only while more are free than half of those it holds, as a switch shares its buffer among ports. One alone
takes two thirds; the next takes a share of the rest; a newcomer mostly finds one free. Waiters go in order of how few they hold. The same
small type, `Turns`, guards seats, compute jobs and polls of query tasks. For threads the number of turns is set so that two thirds still fill
them. For seats it is not, since memory bounds them: **a lone tenant has four seats where it had six,** and that is the price.

Counts and memory use a simpler form of the same rule: a database that holds little is let past the limit, up to a second, hard one.

Only 16 planned queries of a database start at once on a node. The permit goes back at the first row, not the last, or 16 stalled exports
would block their own database's dashboards. Queries on system tables skip it, since they are how an operator finds the culprit.

## Listing and killing

A kill is sent to every node, so an ID needs no node's name in it. Each process counts up from a random start. Purely random IDs were the first
try, and broke `ORDER BY id` on `system.queries`. A node of the last release is not asked, and is named in the answer.

## What it gave

`windlass-load stress heavy-queries`, with three nodes, the store and the clients on one VM of 8 cores, for 20 s. Each row is one run.

| | Small tenant's query p99, ms | Its write p99, ms | Its failed queries | Heavy queries answered, and failed |
|---|---|---|---|---|
| 0.3.0 | 4,784 | 393 | 33 | 347, 460 |
| Fair queues | 91 | 73 | 0 | 1,808, 7 |
| Also lower priorities and faster scans | 32 | 54 | 0 | 7,276, 0 |
| Calm, in that run | 4.2 | 9.3 | | |

Fair queues order the work inside a node, but with every core busy a request still waits for the kernel's scheduler at each hop. So a database's
backlog of scans now runs on threads of the lowest priority, and large pages are encoded off the request thread. The third row also has formulas at the
owners and the faster operators, so it does not show what priorities gave alone. The target is twice calm, and this is eight times. The rest has not been profiled.
