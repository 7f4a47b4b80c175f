# A departed tenant's write reached the next tenant

Script: `tests/bugs/access/bug_write_outlives_its_grant.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** Writers that ran during `database drop` brought the database back with their rows. A write whose body arrived slowly got 204 in the next
tenant's database, and overwrote a row there.

**Cause.** A request copied its token out of one catalog, was judged by that copy, and resolved its names in later catalogs. Grants go by name, and a
drop frees the name. This is the cause of a whole family of bugs.

**Fix.** A `Caller` no longer answers what it may read or write. It gives `Rights`, which borrow one catalog and hold the token as that catalog has it
(`server/src/access.rs`). So a check by an old copy cannot be written any more. Each kind of request asks where it resolves a name:

| Request | Asks |
|---|---|
| A write, and each batch of `SELECT INTO` | Through a `Permit`, in every catalog by which the receiver resolves the name, also before it refers the text to a writer. A body or turn that took over 500 ms is followed by another read of the tail |
| A query | In the catalog of each view that it opens, and again after the tail has been read (`server/src/reading.rs`). Nobody is refused before that read |
| A running query | Four times a second, for the databases that it has opened (`server/src/revocation.rs`) |
| A listing | In the one catalog that it lists |
| A change to the catalog | Before each commit, after a read of the tail |

A write that loses its grant gets 403 or 401 if nothing was saved, and 504 if some lines may have been. If only the default policy has
changed under it, it gets 503, since Telegraf drops a batch on 403 and this one would succeed if sent again.

**Cost.** A scoped token is decoded about four times for a write or a query, and was once or twice. That was not measured. A named operator's commit waits for one
more read of the tail. No stored format changes.

**Tests.** The script, and `a_request_whose_body_outlasts_its_rights_is_refused` in `tests/cluster/tokens.rs`.

**Considered, and not built.** One more check after the body would pass the slow half of the script, but the receiver's retry after a drop would still
create the database. A new `Outcome` for a refused write would have touched every match on it, and the server still could not tell a lost grant from a
changed default without resolving again.
