# Subscriber moves to a restored copy

Found by an independent tester of the fixes.

**How it showed.** After an outage, `subscribe` goes on saving into a restored copy that was started at one node's address, though its own cluster is back.

**Cause, as the tester read it.** src/client/nodes.rs, `Nodes::leads_to`, asks a URL that was once proven only for the cluster's ID, which a restored copy shares. `is_of` asks for a common run against that, but a new copy lists the original's runs too. The subscriber then renews its list of nodes from the copy, and stays.

**Attempts.** None yet.

**Test.** `tests/bugs/inlets/bug_subscriber_moves_to_a_restored_copy.py`.
