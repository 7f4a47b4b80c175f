# A zone that returned fell again under its own shards

Found by the builder of placement, on 150 machines of one core.

**How it showed.** A zone's return failed 28,222 attempts in two minutes, where its loss had failed 1,575.

**Cause.** Its homes got all their shards within 8 s, with no schema loaded and no peer connected. They were full, and three were sidelined. The steward did not count the time that their host took.

**Fix.** [Shards come home in waves](../moving-under-load.md), each once the last has left its home at ease. Stolen time counts as load. In [the next run](../roll-on-150-machines.md#the-third-run) no home fell again, but 4,788 attempts still failed, nearly all at the zone's own nodes.

**Cost.** A busy home is whole again after 5 to 15 s, or after 90 s if it never is at ease.

**Test.** `crates/cluster/src/placement/tests/absences.rs`. There is no script, since it needs many machines.
