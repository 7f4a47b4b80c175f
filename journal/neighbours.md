# A small tenant beside a flood

**Problem.** Release 0.4.0 put a small database first in every queue of a node, and its p99 beside a backfill or 600 heavy queries was still 6 to 17 times
calm. The target is twice.

All figures are from `windlass-load stress SCENARIO --nodes 3 --cores 6`, on a virtual machine of 8 cores whose host was shared. Each row is one run of 8 to
20 s. The same binary gave 19 and 29 million points a second minutes apart, so only large differences mean anything. Other work on the write path
landed between the rows.

## Finding where it waits

Cheap experiments came before any code: the flood on 3 connections, the store in memory, and threads moved to other scheduling classes from outside.

| Experiment on 0.4.0 | Small writes, p99 ms | Shows |
|---|---|---|
| The backfill as it is | 63 | |
| On 3 connections | 21 | Most of it is the flood's depth |
| That, with the store in memory | 22 | The disk is innocent |
| Heavy queries, all low threads in the idle class | 120 in all, but 12 to 30 after the first second | The kernel's run queue, and something at the onset |
| The same, with slices of 0.1 ms for the other threads and no idle class | 136 | No gain |

## Beside a backfill

| Change, each on top of the last | Backfill, million points a second | Its failed attempts | Small writes; queries, p99 ms |
|---|---|---|---|
| None | 23 | 1,495 | 56; 39 |
| Bodies wait unread in their sockets | 30 | 188 | 60; 25 |
| Owners apply large fetches off the event loop (dropped) | 34 | 5 | 62; 31 |
| Two large bodies at a time on each node | 24, 17 | 0, 170 | 26; 23 and 55; 20 |
| Later, with a window that grows while that gains speed | 45 | 150 | 40; 23 |
| **Two at a time**, two runs | 46, 30 | 0, 58 | 17; 10 and 31; 14, or 2.0 to 2.9 times calm |
| One at a time, three runs | 22 to 26 | 0 to 176 | 17 to 18; 9 to 10, or 1.9 to 2.5 times calm |

Reading a body early had cost fresh memory, and a second pass over it once it had left the cache. Leaving it unread made a narrow window affordable. The
kernel now holds the bodies, so their declared bytes are bounded by a quarter of `--memory`. A slow sender cannot hold the line, since a body counts for only 10 ms.
HTTP/2 is read at once, because its streams share a window.

One body at a time was no quicker than the better run of two, at half its speed. What is left was not traced. A small write still shares its slot with a large batch, and the cores with flushes.

## Beside heavy queries

| Change, each on top of the last | Heavy queries a second | Small writes; queries, p99 ms |
|---|---|---|
| 0.4.0 | 249 | 101; 67 |
| The table of descriptors grown at the start, and new connections taking turns | 165 | 46; 34 |
| A backlog of scans on threads of the idle class | 63 | 21; 15 |
| The flood's light steps off the event loop too | 54 to 70 | 16 to 23; 12 to 15 |
| **16 of a flood's queries at a time on each node** | 308, 182 | 9; 6 and 10; 7, or 1.4 to 1.8 times calm |

The stress tool also changed before the second row: its flood now gives way to its small tenant, whose times had included the tool's own delay.

The lost throughput in the middle rows was first put down to the idle class. A profile showed 4% of the cores in the store's lookups, which no
scan makes. Owners were refusing scans past 512 cursors, and each was sent again four times a second with a read of the log's tail. Lower priority for the scans had
only handed the cores to those retries. With the queries waiting where they are asked, there are none.

Linux waits for a grace period each time a threaded process's table of descriptors doubles, and a flood's connections double it several times. That was
known from the kernel's design and not timed alone.

## Under overload

`overload --cores 1`. Attempts that timed out came from connections that waited in the kernel's backlog, where no deadline sees them.

| Accepting | Attempts that timed out, at three times the capacity | A small tenant's writes, p99 |
|---|---|---|
| As in 0.4.0, two runs | 0, 148 | 2.1 s, 2.8 s |
| One connection for each turn of the event loop, three runs | 23 to 185 | 1.0 to 2.3 s |
| **Turns as long as the loop's other work took**, seven runs | 0 | 0.2 to 0.8 s |

**Goodput misses its targets.** The release gave 53%, 58% and 63% at three times the capacity, and 41% and 44% at five. Builds on the way gave 60% to 100% and 50% to 72%, and
0.4.0 gave 54% and 92%, and 68% and 106%. The host's load moved these by as much as any design, so the final window may be part of the fall, and that was not settled.

A profile shows where the core goes. The parser has six tenths of its share at capacity, and the rest is 1,600 refusals a second at about 0.25 ms each. Half of that is the kernel
receiving 200 kB, and half is spread thinly over the HTTP library and the runtime, which pass the body on in pieces. The capacity rose from 6 to 9 million points a second during this
release, and a refusal got no cheaper, so it now costs a quarter of a write. For 85% it may cost a twelfth. The next step is to discard straight from the socket, with `MSG_TRUNC`
and without the library.

## What failed

- **A flood's writes on idle threads.** On one core, goodput fell from 85% to 34%. Compaction, at low priority, probably outranked them.
- **A window that seeks the knee,** by comparing each write's time with that of its size behind few others. It found the most throughput, which is not where a small
  tenant does well, and on agents' batches it showed no gain over a fixed target.
- **Taking one slow job for starvation.** Idle threads are given up when another program leaves them no core. One job of 150 ms set that off in an ordinary flood, and the
  p99 went back to 90 ms. It now takes 2 s of jobs that had a hundredth of a core.

## A writer's memory

Thirty nodes of 320 MiB that all wrote to one table took its writer to between 288 and 436 MiB. A batch is received before it can be refused, and a refusal for want of memory did not
narrow the sender's window. Now it does, and a window grows only to twice what is in use. That needed no new message, and the peak is 155 MiB.
