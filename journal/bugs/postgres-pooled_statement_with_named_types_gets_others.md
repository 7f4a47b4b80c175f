# A pooled statement with named types got other types than were described

Script: `tests/bugs/postgres/bug_pooled_statement_with_named_types_gets_others.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** A float was sent for a decimal.

**Cause.** A result's type can go by a parameter's value. A statement is described by samples, and a portal by its values. Behind a pooler, clients of both kinds send the same messages to a connection that gave no description.

**Fix.** The node notes how each token's named statement was last described, in a table of 128 KiB, and its other connections go by that. [Other nodes now ask for it](postgres-pooled_statement_at_other_node_gets_other_types.md).

**Attempts.** Going by the samples always [broke those that had a portal described](postgres-pooled_portal_gets_other_types_than_described.md), as JDBC has.
