# A pooled statement with named types gets other types than were described

Script: `tests/bugs/postgres/bug_pooled_statement_with_named_types_gets_others.py`. It is what
[the fix for asyncpg](../bugs/postgres-pooled_statement_gets_other_types_than_described.md) leaves. Only messages were sent, and no driver was seen to meet it.

**Cause.** A result's type can go by a parameter's value. A statement is described by samples, and a portal by its values. Behind a pooler, clients of both kinds
send the same messages to a connection that gave no description.

**Attempts.** Going by the samples there [broke those that had a portal described](../bugs/postgres-pooled_portal_gets_other_types_than_described.md), as JDBC has.
A refusal would fail them too. What is left to try is to describe portals by the samples as well. That plans each such query twice, and changes types that 0.8.0 gave.

**Way round.** Cast the result.
