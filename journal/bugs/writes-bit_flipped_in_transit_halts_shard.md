# A bit that flipped in transit was taken for a damaged slot

Script: `tests/bugs/writes/bug_bit_flipped_in_transit_halts_shard.py`, which is also its test. Found by an independent test of the
write path, before this round's fixes.

One reply to a ranged get of an intact slot had a bit flipped. The shard was set aside for 4.5 s, a write got 503, and the log
advised a repair.

A range has no checksum of the store's. The reader did get the whole object next, but only to see whether it had been salvaged. It now
takes the rows from there. A slot's head had the same fault, and is also read whole before it is blamed. Only a read that has failed costs more.
