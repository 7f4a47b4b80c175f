# Splits under small requests fill idle homes and relieve none

Found by an independent tester of 0.9.0.

**How it showed.** A home that is busy with small requests is split again and again. Each piece costs nearly what the whole did, so the same load takes far more CPU.

**Cause, as the tester read it.** `Loads::price` in crates/cluster/src/loads.rs books a full owner's time to the points of its shard, as dearness, and `Planner::cuts` in placement/reshape.rs divides the points. But the cost is by the request, and each request has lines for every piece. So each piece costs its owner what the whole did, is found dear in turn, and is split again, until half of the homes are busy. The other nodes' cost triples, since they cut each body.

**Fix.** The steward [judges a split](../one-gauge.md#splits-in-vain) by the piece that stays with its owner. While that saves under half of what it should, the database is not split again for its dearness, and that does not rise.

**Attempts.** The first verdict was made anew in each survey, while the dearness went on rising. The script held, but after 40 s one quiet survey let both pieces split eightfold. With the mended one there were 2 shards, and 2.7 nodes' CPU where there had been 2.4.

**Cost.** The one futile split is made, and stays until the load falls.

**Test.** `tests/bugs/crowd/bug_splits_under_small_requests_fill_idle_homes_and_relieve_none.py`. Also `a_split_that_relieves_nobody_is_not_repeated`.
