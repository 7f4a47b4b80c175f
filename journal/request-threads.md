# How many threads serve requests

A node at the full mix answers about 300 requests a second. That is little work for one core, spread over many wake-ups: the
request, the peer's answer, the store's answer. With several workers, tokio wakes an idle one whenever a task becomes ready beside
another, and that worker usually finds nothing left to do.

Three clusters ran side by side, so that they shared the machine's noise, each with half the mix on three nodes:

    windlass-load run --nodes 3 --scale 0.5 --seed 5 --duration 40s --warm-up 15s --history 10m --audit-every 0 --serve-flags="--threads N"

| Threads | Node cores, first run | Second run | Device query p99, first run |
|---|---|---|---|
| 1 | 0.68 | 0.59 | 42 ms |
| 2 | 0.78 | 0.62 | 31 ms |
| 4 | 0.84 | 0.69 | 28 ms |

The 32-core machine had a load of 55 to 75 from other work. In the second run that stalled all three clusters for 0.6 to 2.9 s, so only its
CPU figures mean anything. In a third run, one thread against two gave 0.68 against 0.71.

One thread is cheapest, by 4% to 13%, but then one inline query or inflate delays every acknowledgement on the node. The default is two,
and one more for each GiB of `--memory` beyond two. It follows memory and not cores because six nodes on a 32-core machine would otherwise
start 192 workers. Large bodies are inflated and parsed on other threads, so they do not need the workers.

Two changes to the allocator were tried in the third run, at two threads, and not kept:

| Setting | Node cores | Peak memory of a node |
|---|---|---|
| mimalloc's defaults | 0.71 | 462 MiB |
| Keep freed pages 15 times longer | 0.70 | 494 MiB |
| No transparent huge pages | 0.74 | 450 MiB |

In a profile of the nodes, symbols that name the server crate are 2.5% of the samples and those that name axum 3.6%, partly the same
ones. That was too little to be worth replacing the router with a hand-written dispatch.
