# Way back destroys the finalized past

Found by an independent tester of 0.9.0.

**How it showed.** After an hour or so back on the previous release, no release can restore to a time at which the upgrade was finalized.

**Cause.** crates/cuts/src/anchor.rs, `tend_anchors`. The janitor of 0.8.1 cannot decode an anchor of a higher level, takes it for lost, and so deletes its packs, but leaves its root. `root_before` then picks that root, and `catalog_at` fails on the missing pack instead of going on to an earlier anchor. The lowering leaves those anchors where 0.8.1 sweeps.

**Fix.** A lowering deletes the anchors above its target, and an anchor that has lost a pack is passed over for an earlier one. The second also mends a past that 0.9.0's lowering has left to 0.8.1.

**Cost.** States of the finalized stretch are replayed from the last anchor before it, or from the first entry.

**Test.** `tests/bugs/levels/bug_way_back_destroys_the_finalized_past.py`.
