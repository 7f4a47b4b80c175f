# A pooled statement gets other types at another node

Script: `tests/bugs/postgres/bug_pooled_statement_at_other_node_gets_other_types.py`. Found by the author of an earlier fix, as its sibling.

**Cause.** [The fix](../bugs/postgres-pooled_statement_with_named_types_gets_others.md) is a note in one node. Another node, or that one after a restart, has only the messages, which are the same for clients that need different types.

**Attempts.** Going by the samples broke clients that had a portal described, and a refusal would fail them too. Describing portals by samples would turn floats that 0.8.0 gave into decimals.

**Designs that were not built.** A message that shares the note must reach every node before the description is sent, and be fetched again after a restart. It still fails two clients of one token
that describe one text in both ways. It would be simpler to describe a named statement's portals by its samples too, from a new level on, and to delete `described.rs`. That sends `numeric` where
PostgreSQL does, but changes a type under pooled clients at the raise, and must leave out statements that no sample fits, such as `integral(kw, method => $1)`.

**Way round.** Send a pooler's connections to one node, or cast the result.
