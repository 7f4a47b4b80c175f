# A pooled statement got other types at another node

Script: `tests/bugs/postgres/bug_pooled_statement_at_other_node_gets_other_types.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** A float was sent for a decimal.

**Cause.** [The earlier fix](postgres-pooled_statement_with_named_types_gets_others.md) was a note in one node. Another node, or that one after a
restart, had only the messages, which are the same for clients that need different types. It guessed.

**Fix.** A node notes the types that it has described. A run on a connection that gave no description asks all nodes for them, and keeps what it learns.
It never guesses: if two descriptions fit, or none is remembered and statement and portal would differ, binary rows are refused with PostgreSQL's
`cached plan must not change result type`, upon which drivers prepare again.

Below level 104 a node asks nobody and goes by its own note as before, since older nodes do not answer, and a roll may refuse no request.

**Cost.** One round to all nodes for each such statement on each pooled connection, which waits 2 s for a silent one. Up to 1 MiB of notes.

**Not chosen.** Describing portals by samples too would need no notes, and would also cover two clients that share one connection's statement. But a
client that was told `double precision` by 0.8.1 would silently misread `numeric` after the roll, and psycopg's results would change type at the sixth run.

**Tests.** The script, and `tests/clients/postgres/test_pooled.py`.
