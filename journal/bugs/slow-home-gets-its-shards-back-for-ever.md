# A home that was too slow got its shards back for ever

Found by an engineer, in [a run on 150 machines](../roll-on-150-machines.md). One machine fell silent under its shards, was sidelined or evicted, looked sound without them, and was given them again.
A third of all writes failed for 10 to 40 s each time, while 126 members were idle. Nothing was lost.

The steward kept a home's place for a minute, and had no memory of why it had been away. It now counts falls, and a home that falls twice in ten minutes gives its place to a spare.
That costs one more move to a cold node. A new steward begins its count anew.

Test: `a_home_that_has_fallen_twice_gives_its_place_to_a_spare` in `tools/sim/tests/sim/zones.rs`.
