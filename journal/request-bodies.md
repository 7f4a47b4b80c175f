# Request bodies: inflating them, and bounding their memory

## Which inflater

70% of the mix's points arrive gzipped, and the parser spends about 20 ns on a point. An inflater that costs more than that
would be the largest item on the write path.

`experiments/inflate` inflates bodies of 50-field lines with both libraries. Thread CPU time on a loaded 32-core EPYC, median
and range of seven alternating rounds, in ns a point:

| Lines in a body | zlib-rs, streaming | libdeflate, whole buffer |
|---|---|---|
| 1 | 82 (77 to 90) | 45 (44 to 47) |
| 30 | 41 (38 to 47) | 17 (15 to 17) |
| 1,000 | 31 (29 to 35) | 13 (13 to 14) |

libdeflate wins at every size, by 0.04 of a core at 3 million points a second. What it costs is that the whole body must be in
memory, twice for a moment. A write needs its whole body anyway, because `accept_partial=false` and the meaning of 503 both forbid
sending rows on before the last line has been seen. `windlass write` reads files of any size, so it streams with zlib-rs.

**A trap in the safe wrapper.** `libdeflater::gzip_decompress` inflates the first member of a gzip body and ignores the rest,
without saying how much it read. `cat a.gz b.gz` is valid gzip, so that would have acknowledged a write and dropped half of it. The
first idea was to compare the output with the size and checksum in the body's last eight bytes. That passes for the members A, B, A.
So `body/gzip.rs` calls the C function that reports the bytes read, and a test sends exactly A, B, A.

The size in the trailer is only a hint for the first allocation. It is capped by the body limit and by deflate's greatest ratio,
so a 20-byte body cannot reserve 32 MiB.

## When memory is reserved

| Option | Problem |
|---|---|
| Reserve `Content-Length` when the headers arrive | Eight senders on slow links, each announcing 32 MiB, shut the node for everybody. Telegraf sends no length at all |
| Wait for memory in a queue | The queue's time counts against Telegraf's five seconds, and a request that times out in it is resent on top |
| Reserve as bytes arrive, and refuse at once (chosen) | A body can be refused half-way, and its bytes were read for nothing |

The reservation lives inside the `Bytes` that holds the body. At first it was a local of the handler, which hyper drops when the
client hangs up, while the parser's thread still holds the buffer.

A refused body is read to its end and dropped. Clients write the whole body before they read, so otherwise they see a reset
connection and never the 401 or the 413.

## Budgets were not enough

With every body and batch under a budget, the overload test passed: 150 writers of 4 MiB each against `--memory 320MiB`. The
wrong guess was that big bodies are the hard case. 3,000 connections sending 200 KiB each took the same node to **1,069 MiB**.

- Each connection keeps hyper's read buffer, which grows to its maximum on one large body and stays while the connection idles.
  Nothing counted those. Now the buffer is 64 KiB, and the number of connections follows `--memory`. A hard cap alone would let idle
  agents lock the readiness probe out, so past half of the cap every answer carries `Connection: close`.
- mimalloc returns freed pages after up to four seconds. Budgets count live bytes and the kernel counts pages. `pressure.rs` watches the
  resident size, purges from three quarters of the limit, and from seven eighths withholds half of the request budget. It never
  withholds all of it: a node that refuses every write for ever is worse than one that is killed and restarts.

Peak resident size with `--memory 320MiB`, clients resending after a second, one run each. The first column is of a debug build.

| Flood | Before | After |
|---|---|---|
| 3,000 connections, 200 KiB plain | 1,069 MiB | 282 MiB |
| 200 connections, 2 MiB gzipped | 304 MiB | 288 MiB |
| 40 connections, 9 MiB plain | not run | 210 MiB |

Every answer was 204 or 503, the slowest after 0.6 s.
