# What broke on 150 machines

Six nodes on one machine had passed every gate, and 150 processes on one machine had passed the storms. On separate
one-core machines, 2 to 3 ms apart, the first run of the mix missed the latency gates and the first run at ten times the
load stopped dead. Each step below is one run. The current figures are in `docs/performance.md`.

## At 3 million points a second

| Run | Latest reading, p50 | Acknowledgement p50 | What was learnt |
|---|---|---|---|
| 132 nodes, before 0.1.0 | 23 ms | 37 ms | Serial hops: two levels of relay, the store's read round, a cold schema, then the scan |
| Upgrade with a storm, relays on one level, scan beside the tail read | 29 ms | 54 ms | A get took 4.5 ms, a relayed read about 20. The relays are the oldest members, so a roll restarts one again and again; p99 sat just above their 200 ms time-out |
| The same, no relays while the store is nearby | 16 ms | 29 ms | Once all nodes ran it, p99 was 49 and 99 ms. During the roll it is still twice that, and we did not find out why |

Relays were built to stay under S3's 5,500 reads a second and to save money. On a nearby store they do neither.

## At 30 million

| Attempt | Result | Cause | Change |
|---|---|---|---|
| 1. A step from idle, 6 store processes | No goodput within a second, and no recovery. A store process exited out of file descriptors | A missed 500 ms probe aborted every request to that endpoint; each retry opened a connection and resent its body; slow WAL puts were sent twice; all cold clients chose process 0 | Any reply counts as life; time-outs back off; 16 requests a lane; only outliers are hedged |
| 2. The same, 15 store processes | 5.6 M/s, 18 evictions | Every node pulled nearly the whole checkpoint from the one process that leads the catalog, in the lane of the tail reads. Nodes that used it looked blind and were evicted | Keepers serve checkpoint blocks (record 31); a lane of their own; no quick eviction when several are blind |
| 3. A ramp, still on 0.1.0 | Fell behind from 20 M/s | 22,000 gets and 236 MB a second from that one process | Confirmed the cause |
| 4. A step, with keepers | 16 M/s, 12 evictions, 409 shards | The hottest database, 4.5 M/s, saturated its one-core owner, which was evicted. Splitting then waited for the absent node to return, so the shard went on to fell its next owner | Splits do not wait for absent nodes, and follow each other in 1.7 s |
| 5. A ramp; one of twelve load processes failed to start | 27.1 M/s, p50 425 ms, p99 1.1 s, 20 failed attempts | Direct tail reads, good at 3 M/s, loaded the catalog's process: 12,000 to 14,000 gets a second in all | Back to relays once a read takes 50 ms |
| 6. A ramp | 30.1 M/s, p50 450 ms, p99 2.0 s, 2,400 failed attempts | Still 13,000 gets a second | None yet |

The last change was a wrong guess, or half of one. A node whose relay or keeper takes over 200 ms asks the store itself,
and when the store is what is slow that adds load exactly when it should shed it: 1,850 direct reads a second remained
beside 720 relayed ones. A slow read also finds the log several entries ahead and fetches a window of 16. Neither was
isolated. What to try next: fall back only when the relay is *unreachable*, not slow; and let followers of the catalog's
group serve checkpoint packs, which never change.

## Mistakes in the experiments

- Starting load processes at different times broke the load tool's assumption that its parts keep pace, and it reported a
  wrong answer for a range that the later parts had not yet written. Ramps now run without queries.
- Wiping the store while old nodes still ran let them write into the new one. The new nodes refused to start: "entry 2 is
  missing, yet entry 5054 exists". That is the guard against an emptied bucket, met by accident.
- Waiting for a process to become a zombie is not waiting for it to exit: its other threads may still hold the port.
  Four of 148 restarts failed that way in the first upgrade run.

## Ten nodes at once

A node watches its two predecessors. When ten are cut off together, the roll call finds them all, but only those that have
failed a full probe are evicted, and a node whose own probes are still waiting does not start the next round. The last went
after 6 s, against 2.1 s for one.
