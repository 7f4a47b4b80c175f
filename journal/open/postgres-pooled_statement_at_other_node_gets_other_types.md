# A pooled statement gets other types at another node

Script: `tests/bugs/postgres/bug_pooled_statement_at_other_node_gets_other_types.py`. Found by the author of an earlier fix, as its sibling.

**Cause.** [The fix](../bugs/postgres-pooled_statement_with_named_types_gets_others.md) is a note in one node. Another node, or that one after a restart, has only the messages, which are the same for clients that need different types.

**Attempts.** Going by the samples broke clients that had a portal described, and a refusal would fail them too. Describing portals by samples would turn floats that 0.8.0 gave into decimals.

**Way round.** Send a pooler's connections to one node, or cast the result.
