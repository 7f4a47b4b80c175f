# The checker left a slot lost

The release check of 314731d2 failed in `faults`, with seed 462861076. After `garbled-objects`, a lagging consumer got 500 with a slot's name for the rest of the
run, and the last `verify` failed. No query lacked a row.

The logs and the bucket showed why. The slot's rows were flushed, so its writer had recorded a gap and trimmed it. The checker puts an object back only if it still has the garbled bytes,
since the cluster may have rebuilt it. So it never put this one back, and yet ended its excuse for that slot's name. The product did what [Streams](../crates/stream/README.md) says.

It now also puts back a garbled slot that has gone, as it always did with one that it had deleted. No verdict has changed, and the gap must then fill.
