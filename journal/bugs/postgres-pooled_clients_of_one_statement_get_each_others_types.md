# Two pooled clients of one statement got each other's types

Script: `tests/bugs/postgres/bug_pooled_clients_of_one_statement_get_each_others_types.py`. Found by the author of an earlier fix, by reading.

**How it showed.** `n * $1` is `numeric` for 2 and `double precision` for 1.25. The client that was told the first got a float.

**Cause.** A connection kept only a statement's last description.

**Fix.** It remembers the columns that it has described in two ways. A later run without a description is refused if it wants those in binary, with the error upon which drivers prepare again.

**Cost.** Such clients get that error until the pooler drops the statement. A cast of the result ends it. [One case is left](../open/postgres-pooled_client_gets_types_told_to_another_elsewhere.md).
