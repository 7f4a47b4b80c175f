# A pooled statement got other types than were described

Script: `tests/bugs/postgres/bug_pooled_statement_gets_other_types_than_described.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** An integer was sent for a float.

**Cause.** Only the connection that had given a description kept to it.

**Fix.** A client that sends binary values without naming their types can only have learnt those from the statement's description. So that holds on any
connection.

**Cost.** Such a statement is planned once more on each connection.
