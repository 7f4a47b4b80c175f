# Beside an older node, a prepared statement ran with its previous values

Script: `tests/bugs/known/bug_prepared_statement_beside_older_node.py`. Found by reading
[the earlier fix](known-prepared_statement_runs_with_old_values.md).

**How it showed.** `flightsql-dbapi` bound values on a node of one release, and its run reached a node of the other. Either ran the values before.

**Cause.** A node of 0.4.0 to 0.6.0 runs whatever it last saw, and no peer message reads or clears that. A new node sees a binding and then a run,
exactly as in direct use.

**Fix.** Its Flight port does both, with the client's own token. A binding on a new node closes the statement on every such member before it is
answered. So whatever one holds afterwards is later, and a run on a new node that finds any there gets `UNAVAILABLE`. A client that stays on one node
gets no error, also when it connects anew to another.

**Cost.** Only while such a member runs: one call to each for a binding by a first handle, and one for its run. ADBC makes neither. A URL that does not
answer costs 2 s, once a minute, and is passed over.

| Dropped on paper | Why |
|---|---|
| Refuse while a member is older | Every parameterised query of this client would fail throughout a roll, also without a balancer |
| Handles that older nodes cannot read | The same for ADBC, whose handles must work on any node |
| Ask only at a run | An older node would go on running its own earlier values. And a client that has moved over from one would be refused |

**What is left.** [Calls that no new node can learn of](known-prepared_statement_between_older_nodes.md).

**Tests.** The script, which now also binds on the new node after a run on the old one, and moves a client between them. It was also tried once
beside 0.4.0, over TLS, and with ADBC beside a paused node.
