# A lowering left copies of the catalog that 0.8.1 cannot read

Found by the simulation, seed 95076333037: "P3: node 10 reads past/catalog/root/00000000000000000112, which is above its level". No release had it.

**Cause.** The past keeps an anchor, a copy of the checkpoint, every 4,096 entries. Those from the finalized stretch outlasted the lowering. Random runs are too short for one, and this seed got it by a raise just after a lowering.
By its code, 0.8.1 takes such a root for damaged, passes over it and deletes its packs. Back on this release the root is readable again, so a restore to that stretch would fail for want of the packs.

**Fix.** The coordinator deletes those roots just before it lets the level fall, and none is copied during a lowering.

**Cost.** Until that stretch has left the undo window, its states are replayed from an older anchor, or from the first entry.

**Test.** `a_lowering_leaves_no_anchor_above_its_level` in `tools/sim/tests/sim/past.rs`.
