# A pooled client gets the types that another was told

Script: `tests/bugs/postgres/bug_pooled_client_gets_types_told_to_another_elsewhere.py`. It is what [a fix](../bugs/postgres-pooled_clients_of_one_statement_get_each_others_types.md) has left.

**Cause.** A decimal parameter's value decides whether a product with an integer is `numeric` or `double precision`.

**Why no note can mend it.** The second connection receives Parse, Bind, Describe, Execute, and then Bind and Execute. The bytes are the same if it has one client and no pooler, which must get a float.
So only these are left:

| Way | What it breaks |
|---|---|
| Refuse whenever any node has given two descriptions | Two direct connections of one program, which are right today, fail for good |
| Give every such result the type of its statement, as PostgreSQL does | A pooled client that 0.8.1 told `double precision` misreads `numeric` after the roll, with no error. Today that takes a second kind of value or client. Programs that get floats would get decimals |

The second is the true fix, and belongs in a release that may ask poolers' clients to reconnect.

**Way round.** Cast the result, or send the parameter as a float.
