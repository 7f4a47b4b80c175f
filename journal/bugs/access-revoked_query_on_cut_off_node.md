# A cut-off node served a revoked token's query to its end

Script: `tests/bugs/access/bug_revoked_query_on_cut_off_node.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** A download went on for 20 MB after the revocation, on a node that could reach neither the store nor its peers.

**Cause.** The sweep of running queries went by the catalog at hand, however old.

**Fix.** While a query of a catalog's token runs, the sweep needs a read of the tail from the last 250 ms. If that takes over 400 ms, such queries hand out nothing more.
They go on when the read succeeds, and end with 503 when it fails or 4 s have passed.

Ending them at the first slow read would keep the promise too, but every failover in the store would then break every tenant's download. Holding them back costs only the pause.

**Cost.** Up to four reads of the tail a second on a node with such a query, shared with all other reads. A store outage of over 4 s ends these queries, even if all their data is cached. Those of the nodes' own token go on.

**Tests.** The script.
