# Starved home keeps a piece of every request

Found by an independent tester of 0.9.0.

**How it showed.** A home that loses most of its CPU keeps failing its database's writes for half a minute or more, while eleven idle nodes could each carry them all.

**Cause, as the tester read it.** The steward takes every member to be like itself, and so blames the shard and not the machine (`Loads::price` in crates/cluster/src/loads.rs). `Planner::balance` in placement.rs never moves a member's only busy shard whole, and `place_pieces` in placement/reshape.rs leaves the first piece of each split with the owner. Every request has a line for that piece. If the node is sidelined, `homecoming` gives the piece back within seconds. `Falls` would end that, but only where there are more members than homes.

**Fix.** Members [report their sleep and their cores](../one-gauge.md). One whose event loop gets under a quarter of what the usual one's does is no home for ten minutes, so its shards leave whole, and none is found dear for its sake.
A member that was sidelined gets no shard back until it has answered a survey. None of 150,000 writes failed in each of two runs, against 51,280 before.

**Cost.** A node with a quota of under a quarter of the others' never owns a shard. A new steward forgets who crawled. Below this release's level nothing changes.

**Test.** `tests/bugs/crowd/bug_starved_home_keeps_a_piece_of_every_request.py`. `a_machine_that_crawls_is_relieved_of_everything_and_of_no_piece` has a model of a busy neighbour, which was not run on real processes.
