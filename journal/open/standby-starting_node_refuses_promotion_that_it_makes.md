# A starting node refuses a promotion that it makes

Script: `tests/bugs/standby/bug_starting_node_refuses_promotion_that_it_makes.py`. Found by an independent tester of the operator's tools.

A `promote` that reached a standby's node as it started got 409, "all of this site's nodes are stopping". The site then became the primary. 0.8.0 answers 200.

Cause: The node takes orders before it has stored its seat, and a head with no seat that is up passes for a stopping site (crates/standby/src/orders.rs, `order`).
