# Starved home keeps a piece of every request

Found by an independent tester of 0.9.0.

**How it showed.** A home that loses most of its CPU keeps failing its database's writes for half a minute or more, while eleven idle nodes could each carry them all.

**Cause, as the tester read it.** The steward takes every member to be like itself, and so blames the shard and not the machine (`Loads::price` in crates/cluster/src/loads.rs). `Planner::balance` in placement.rs never moves a member's only busy shard whole, and `place_pieces` in placement/reshape.rs leaves the first piece of each split with the owner. Every request has a line for that piece. If the node is sidelined, `homecoming` gives the piece back within seconds. `Falls` would end that, but only where there are more members than homes.

**Attempts.** None yet.

**Test.** `tests/bugs/crowd/bug_starved_home_keeps_a_piece_of_every_request.py`.
