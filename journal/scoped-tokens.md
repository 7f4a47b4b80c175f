# Checking scoped tokens

Two things must hold on every node. A token that was just made is never refused, because Telegraf drops a batch on 401. A revoked one is never
accepted. No promise here may rest on a clock, so a cache with a time limit is out.

| Option | Problem |
|---|---|
| Trust the node's own catalog, and read the tail only before refusing | A node that missed the revocation accepts the token until it catches up |
| Acknowledge a revocation once every node has it | One paused node blocks it until eviction, and can still answer a request on waking |
| Let the owner's "put, then check" catch it | The points are in the WAL by then, so the answer could only be 504 |
| Read the tail at the start of each request (chosen) | One more shared read |

A query reads the tail anyway, so `/api/v3/query_sql` lets a token in on the node's own catalog and checks it again after that read, before any row
goes out. The operator's token is in the node's settings and costs nothing. Scoped tokens carry a prefix, so a wrong token without it is refused with no
read of the store.

## Bugs

- **403 where 401 was due.** The late check reported a revoked token as a missing permission. The history checker saw it in 2 of about 60
  revocations. Our own test had allowed either status.
