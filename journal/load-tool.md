# A load tool that can check any answer

**Problem.** A run of the mix writes 2 billion points. Checking answers against a stored copy would cost more than the
cluster under test, and could not be split over machines. So a value has to be a pure function of seed, device, field
and sample. But most fields are random walks, whose value is the sum of all earlier steps.

| Option | Cost of one value | Why not |
|---|---|---|
| Add up hashed steps from the start | grows with the run | A table-wide query needs 5,000 series; the checker would fall behind. Used for the peers' data, which has 120 samples. |
| Hash noise around a slow curve | constant | Not a walk. Its deltas have another distribution, so stored bytes would mean nothing. |
| Brownian bridge, halving intervals | about 20 hashes | Steps are bell-shaped and compress better than uniform ones. |
| One table of running sums, entered at a random offset | constant | 3 million series would repeat each other's steps, which a long-range compressor could match. |
| **Two tables of running sums of random digits, base 7 and base 15** | two look-ups in 512 kB | Chosen. |

These were weighed by reasoning; only the last was built. A step is `15a + b`, exactly uniform on -52..=52 (6.71 bits,
against 6.66 for the peers' -50..=50). There are 2^32 pairs of offsets. A test checks that steps are uniform and
uncorrelated. A series' steps repeat after 65,536 samples, which is 18 hours.

**One right answer.** A range query ends at the newest second for which every line that it covers is acknowledged. It
reads the freshest data and needs no "may or may not be there" logic. The latest-reading query has no range; its row
must be a whole line that was sent, and no older than the newest acknowledged one.

**Where the description of the mix leaves room**, the tool chose:

| Open point | Choice |
|---|---|
| Zipf exponent | 1. The busiest table has about 5,000 devices, and about a fifth of the tables have any. |
| A site | The up to 100 devices of one sender, in one database and several tables. An agent's batch is in time order, so the table changes from line to line. |
| Late points | Runs of 10 samples, each at a random time in the 30 days before the history. They never fall in a queried range; the audit checks them. |
| Sent twice; corrections | 0.5% of requests are resent whole. One request in 1,000 is followed by an overwrite of one field. |
| New columns | Spread evenly over the tables in use, each written by one line. By Zipf, the busiest table would gain 15,000 an hour. |
| History | Six hours at one line a minute unless told otherwise. At one a second it would be 65 billion points. The report states the interval. |
| Query ranges | Device and site: an hour, or six hours one time in four. Table-wide: ten minutes of one of the ten largest tables. |
| The bill at 150 nodes | Each node's measured request rate times 150, judged only if each node carries a 150th of the mix. |
| "Level over the run" | The last third's level is at most 1.25 times the middle third's, in runs of four minutes or more. The level is the peak for memory and WAL. For the backlog it is the median, and the lowest of the last 20 s, with a floor of 1 MiB. |

**A small cluster does not predict the bill.** Six nodes with a 25th of the mix were meant to stand for 150. Priced that way they
come to $9,100 a month, or $10,300 with restarts, and fail the gate; 150 processes with the whole mix cost $4,283. Each of the six
makes 28 gets a second, and each of the 150 makes 3, since only a large cluster reads the catalog's tail through
[relays](tail-reads.md). The estimate errs upwards, so it stays, but the figure to quote comes from `--nodes 150`.

**Checking the checker.** Before Windlass could answer a query, the tool ran against InfluxDB 3 Core 3.10 (scale 0.005,
20 s, with a storm). All 440 query answers, 1.2 million audited points and every type race agreed with what it expected.
