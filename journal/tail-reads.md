# Reading the tail without trusting a 404

Every acknowledgement and query needs proof that the log has no newer entry. The cheap proof, "entry N+1 is absent", is
also what an emptied bucket, a wrong bucket and a restored backup say.

| Option | Cost | Verdict |
|---|---|---|
| Get N+1, and check the bucket on a timer | One get | Acknowledges into the wrong bucket until the timer fires |
| List after N-1 | One request, at 12.5 times the price of a get on S3 | Too dear |
| Get N+1 and, beside it, entry 1 | Two gets | Misses a bucket put back to an earlier state |
| Get N+1 and, beside it, the first 26 bytes of N, which hold its checksum | Two gets, one round trip | Chosen |

Sharing pays for the second get. Reads are numbered as they begin, and a caller is served by any with a higher number
than it saw, so a stalled read is also made up for by a later one. In a large cluster on S3 two members read for the
rest: with 150 processes the store saw 128 tail reads a second during a storm, about $270 a month.

The first relay tree had a fan-out of 32, and a node waited out half of the read in flight before starting another. On
132 machines with 3 ms round trips, two levels of that put a device query's median at 22 ms. The tree is now 128 wide and
requests to a relay overlap freely. Letting three reads of the store overlap instead of two was tried: it took the
simulated 150-node cluster to 683 gets a second, over the 600 that `relays_bound_the_reads_of_a_large_cluster` allows.

Who reads for whom, and how often, was redesigned after the runs on 150 machines: see
[catalog-read-load.md](catalog-read-load.md).
