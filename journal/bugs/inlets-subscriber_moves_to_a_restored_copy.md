# Subscriber moves to a restored copy

Found by an independent tester of the fixes.

**How it showed.** After an outage, `subscribe` goes on saving into a restored copy that was started at one node's address, though its own cluster is back.

**Cause.** src/client/nodes.rs, `Nodes::leads_to`, asks a URL that was once proven only for the cluster's ID, which a restored copy shares. `is_of` asks for a common run against that, but a new copy lists the original's runs too. The subscriber then renews its list of nodes from the copy, and stays.

**Fix.** `/api/cluster` gives `restored_after`, the last run before the bucket's restore. A node with another is of a copy, whatever runs it lists, and no list of nodes is taken from it. A proven URL needs that to be equal.

**Cost.** Nodes before 0.9.1 do not say, so with those a subscriber still needs a run in common.

**Test.** `tests/bugs/inlets/bug_subscriber_moves_to_a_restored_copy.py`.
