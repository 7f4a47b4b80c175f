# Four races that stopped noticing their rules

`remove_rules.py` found all four. No rule had become redundant: each race had ceased to reach it.

## The tail is read before rows are destroyed

The race deafens an owner, lengthens a retention, and waits past the old period. It noticed at level 67, and not from 94 on.

The guesses were that the past or a pin keeps the rows, or that another read of the tail stands in the way. Staging it with no undo window, with unflushed rows
and with an explicit flush changed nothing. A trace (`WINDLASS_SIM_LOG=trace`) showed the cause: the owner never rewrote anything, and its held reads
were of the entries *after* the longer retention. It had called the coordinator 0.4 s after its flush, and the reply brought the entries that it lacked. `deafen` holds
pushes and reads of the tail, but not a node's own calls of the log's service.

The race now lets that call pass first, holds later ones, and asserts that the owner's catalog stood still. It fails in 5 of 5 schedules without the rule.

## A claim marks where earlier WALs end

The race let the first claimant finish its replay. A takeover now ends with those rows in segments and no WAL listed, so the second claimant had nothing to replay.
The race now also kills the first claimant between its claim and its replay.

## An inherited segment stays until every heir lets go

With the default undo window, a segment that is given up too soon is only marked, and stays for a day. The race noticed by a side effect: a takeover found markers
for segments that the slow heir still listed, and refused its manifest as an old copy. Since owners put landmarks, a shard that has one is judged by it alone, and
markers are not consulted. The race now has no undo window, so without the rule the segment is really deleted, and a query misses it in 5 of 5 schedules.

"A split seals the parent" had noticed by the same side effect, and has no undo window now either.
