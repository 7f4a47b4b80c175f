# Limits on one sender

## The problem

One token put a message's ID in a tag, and made 3 million series in 6 s. A query of current values went from 0.2 s to its time limit, and nothing named the token.

A limit must hold for the whole cluster, while any node takes any request. At its limit a database must refuse new series and no others, also after every node has restarted.
No limit may fail a request in a roll.

## One keeper for each limit

| Option | Why not |
|---|---|
| Each node allows its share | A sender that keeps one connection would get a 150th of its limit |
| Nodes tell each other what they have used | Calls grow with the square of the nodes, and a flood passes between two rounds: 500,000 series a second against a tenth of a limit |
| Counts in the catalog | A commit for each request |
| **One node keeps the count in memory, picked by a hash** | Chosen. A token or a database without a limit asks nobody |

None but the last was built.

**A rate** is a bucket that one write may overdraw, since a batch can be larger than a second's points. It saves up ten seconds', or Telegraf would get one batch through at each flush, whatever the limit.
Points are known only after parsing, which another node may do. So an estimate is paid first, by a sample of every 32nd body, and is corrected where the body is parsed at its receiver.

**Queries** take seats that are never given back. A keeper that seems full asks the holders. With messages that give a seat back, a client with a limit of one would race its own last query, and a crash would need leases.

**Series** need a set, and not only a count.

| Option | Why not |
|---|---|
| A sketch | It counts, and cannot tell an old series from a new one |
| A Bloom filter | At one false hit in a hundred, a flood of 3 million passes 30,000, whatever the limit |
| The shard's owner refuses | A write is acknowledged before any memtable sees it |
| A stored set | A new form of object, which backups, standbys, repairs and lowerings would all have to learn |
| **40 bits of each series at the keeper, from a scan** | Chosen. The scan is that of `SHOW SERIES`, so it knows of deletes, expiry and undeletes |

A new keeper lets series in while it scans, after a wait of 2 s. To refuse instead would fail good writes in a roll, since a node that has just started remembers no series.
That let a flood through at each failover and each roll, so there are now two keepers. The others were only reasoned about:

| While the keeper is silent | Against |
|---|---|
| Wait for its successor's census | With 32 million series, most writes of meters fail for as long as that takes |
| Each node spends a share of the last known room | A node cannot tell an old series that it has not met from a new one, so meters use the share up |
| Admit up to the limit's number of distinct series | The limit is passed by up to twice |
| **The successor has a book already** | Chosen. Twice the memory and censuses |

**Growth** is a small sketch of a 64th of each table's series, with a copy from some minutes ago. A counter of series that a node had not seen would be simpler, but behind a balancer each node meets each meter at another time, and the sum would never settle.

## The cost

**It has not been measured.** The target is 2% of the utility mix's CPU. By arithmetic:

| Part | When | Work |
|---|---|---|
| Naming | Always | One hash of each row's key, of which the mix has under a million a second, and three short locks for each write |
| Series | With a limit | One miss of the cache for each row. A node remembers 4 million series, so with 32 million most writes of meters also make one call |
| A rate | With a limit | At most one call for each write, and about four a second for each node at the full rate |
| Queries | With a limit | One or two calls for each. At 5,000 a second this is the likeliest to pass the target |
| A scan of all series | With a limit | At most a fiftieth of the time, and a quarter while deletes keep coming |

To measure it, run `windlass-load mix --utility` with a named operator's token, with and without limits that are never reached.

## What is left

- Refusals by a stale count, and series past the limit, led to [claims](claims-on-series.md).
- The figures name the busiest token and the table that grows, but not which token makes which series.
