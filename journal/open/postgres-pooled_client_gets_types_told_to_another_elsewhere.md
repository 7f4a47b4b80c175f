# A pooled client gets the types that another was told

Script: `tests/bugs/postgres/bug_pooled_client_gets_types_told_to_another_elsewhere.py`. It is what [a fix](../bugs/postgres-pooled_clients_of_one_statement_get_each_others_types.md) has left.

**Cause.** A decimal parameter's value decides whether a product with an integer is `numeric` or `double precision`.

**Why no note can mend it.** The second connection receives Parse, Bind, Describe, Execute, and then Bind and Execute. The bytes are the same if it has one client and no pooler, which must get a float.
No eight bytes are the same number in both types. So while two clients can be told two types, the last run must be refused for both or be wrong for one. And to tell all clients one type is to
change it for some that 0.8.1 has told already, which outlast the roll behind their pooler and cannot be told from new ones.

**Attempts.** Three ways were built, in [`experiments/pooled-types`](../../experiments/pooled-types/README.md).

| Way | The script | What it breaks |
|---|---|---|
| As today | 14 is misread | Nothing |
| Refuse binary rows whenever any node has given two descriptions | Holds | Direct connections of one program, which are right today. Once one had sent 2 and another 1.25, each later connection was refused at its second run, so preparing again does not help |
| From the raise on, give every such result the type of its statement, as PostgreSQL does | Holds | A pooled client that 0.8.1 had told `double precision` got 8.75 as the bytes of a `numeric`, with no error, once any other client had been told the new type. That takes only one kind of value, where the bug takes two. Programs that get floats would get decimals |
| The same, and refuse binary rows without a description wherever an earlier release would have told another type | Holds | That client now gets an error, also on a newer client's connection. But a new direct connection with 1.25 is refused at its second run, for good, so preparing again does not help. So were the clients of five other scripts on poolers, some only because the patch does not look at the level or at who named the types |

**Why the statement's type cannot spare older clients.** Let A be a pooled client that an earlier release told `double precision` for 1.25, and B a client that is now told `numeric`. If the pooler gives A the connection on which B was told,
that connection receives just what it would if B were alone on it and ran the statement again. The node knows nothing of A, since 0.8.1 keeps no note and 0.9.0 keeps its own in memory. So it sends A a `numeric`, or refuses B.
To make `double precision` the statement's type only swaps the parts, for a client that was told `numeric` for 2.

**Not built.** The statement's type could hold only where no earlier release can have described a statement: in a new cluster, or for a token made since the raise. Upgraded clusters would keep the bug, and a new token would turn a program's floats into decimals.

The plain rule of the statement's type is the true fix, and belongs in a release that may ask poolers' clients to reconnect.

**Way round.** Cast the result, or send the parameter as a float.
