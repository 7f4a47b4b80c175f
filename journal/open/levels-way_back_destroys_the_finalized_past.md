# Way back destroys the finalized past

Found by an independent tester of 0.9.0.

**How it showed.** After an hour or so back on the previous release, no release can restore to a time at which the upgrade was finalized.

**Cause, as the tester read it.** crates/cuts/src/anchor.rs, `tend_anchors`. The janitor of 0.8.1 cannot decode an anchor of a higher level, takes it for lost, and so deletes its packs, but leaves its root. `root_before` then picks that root, and `catalog_at` fails on the missing pack instead of going on to an earlier anchor. The lowering leaves those anchors where 0.8.1 sweeps.

**Attempts.** None yet.

**Test.** `tests/bugs/levels/bug_way_back_destroys_the_finalized_past.py`.
