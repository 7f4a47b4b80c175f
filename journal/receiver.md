# The receiver

## Keeping 503 honest

503 promises that no point is saved, or ever will be. The natural code returns an error from wherever the write failed,
and each such place must then know what happened before it. Time-outs and eviction cut the work off at any await.

So no step of a write returns a retryable error. Resolving and delivering loop for ever, and keep a count outside
themselves: it rises before a batch is sent, and falls only on "not sent" or "refused". One timer and one cancellation
end the work, and the count alone picks 503 or 504.

A refusal does not cancel an earlier attempt that got no answer, even under the same ID: the owner may have saved that
one and then lost the shard.

## When a batch gets a new ID

At first the rule was that a batch resolved again gets a new ID. The rule became simpler once the owner remembered
refusals too: any verdict ends an ID, and silence keeps it. Remembering refusals is needed anyway, or a duplicate could
be taken after its original was refused and the client told 503.

## Lines that need schema

With 50 new columns a second and a few dozen large batches a second, a good share of the large batches hold one. Parsing the body again
after the commit would double the parser's cost. Sending the waiting lines afterwards would break "the later line wins".
So only the waiting lines are read again, and their rows are spliced back in place, at the price of one copy of the rows.

A thousand lines of a new table would be a thousand intents. A line whose columns earlier lines already ask for sends
none. That fails badly at a limit: each round refuses one line and promotes the next, so 2,000 alike take 2,000 rounds
and the request can only time out. After the first refusal, every line therefore asks for itself.

## Parsing on the request's thread

A 1 MB body takes under a millisecond. The compute pool runs at low priority and may be full of compactions, so
parsing there would put acknowledgements behind them. The parser yields every 256 kB instead.

## Rounds

Delivery waits for all owners before it retries any. Independent retries would hide two overlapping failovers a little
sooner, but the request is as slow as its slowest batch either way, and rounds make the rules about IDs easy to see.

## Bugs

- **A run of drops starved every write to the database.** Staleness was judged by database: any drop after a batch's
  stamp voided it. Somebody deleting a thousand tables, one for each round trip, would void every batch for as long as
  that took, and every cached layout with them. Found by reading; the simulation's drops were too rare to show it.
  Staleness is now judged by the tables that a batch names, and a staged race checks it.
- **The wrong line was blamed.** With `accept_partial=false`, two lines that clash are refused whatever the catalog
  says, so the tail was not read. But which of them is the bad one does depend on it, and a node that had just woken
  listed the good one. The history checker found it. The simulation accepts either line of a clash, and missed it.
- **One request of 870,000 new tables took a node of 320 MiB to 1.2 GB.** Every waiting line's table was loaded, planned
  and asked for in one round, and none of that was counted. Rounds now take 10,000 lines. Likewise 1.7 million tiny
  lines make rows five times the size of their text, which were then copied whole twice; rows now go out in slices.

## Speed

`cargo run --release -p windlass-ingest --example receive_speed` times the whole receiver, with owners that answer at
once. On one core it takes 50 million points a second of the mix, 82 million of the peers' data in 10 tables and 35 to
43 million in 80,000. A request of one line takes 4 µs. In a profile of a saturated cluster, the parser and receiver
were about 8% of all CPU with 10 tables and 15% with 80,000.

The difference is cache misses on the way to a table's layout. Keying the cache by a hash, so that the name's miss
overlaps a prefetch of the layout, should have taken two of seven links out of that chain. It measured no faster
(1,380 to 1,440 µs a request against 1,310 to 1,400) and was dropped. What is left to try is looking up the next line's
table while this line is parsed, which needs a cache of our own, for at most 7% of the cluster's CPU.
