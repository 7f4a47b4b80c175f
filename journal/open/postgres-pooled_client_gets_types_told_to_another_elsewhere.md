# A pooled client gets the types that another was told

Script: `tests/bugs/postgres/bug_pooled_client_gets_types_told_to_another_elsewhere.py`. It is what [a fix](../bugs/postgres-pooled_clients_of_one_statement_get_each_others_types.md) has left.

**Cause.** A decimal parameter's value decides whether a product with an integer is `numeric` or `double precision`.

**Why no note can mend it.** The second connection receives Parse, Bind, Describe, Execute, and then Bind and Execute. The bytes are the same if it has one client and no pooler, which must get a float.
No eight bytes are the same number in both types. So while two clients can be told two types, the last run must be refused for both or be wrong for one. And to tell all clients one type is to
change it for some that 0.8.1 has told already, which outlast the roll behind their pooler and cannot be told from new ones.

**Attempts.** Both ways were built, in [`experiments/pooled-types`](../../experiments/pooled-types/README.md).

| Way | The script | What it breaks |
|---|---|---|
| As today | 14 is misread | Nothing |
| Refuse binary rows whenever any node has given two descriptions | Holds | Direct connections of one program, which are right today. Once one had sent 2 and another 1.25, each later connection was refused at its second run, so preparing again does not help |
| From the raise on, give every such result the type of its statement, as PostgreSQL does | Holds | A pooled client that 0.8.1 had told `double precision` got 8.75 as the bytes of a `numeric`, with no error, once any other client had been told the new type. That takes only one kind of value, where the bug takes two. Programs that get floats would get decimals |

The last is the true fix, and belongs in a release that may ask poolers' clients to reconnect.

**Way round.** Cast the result, or send the parameter as a float.
