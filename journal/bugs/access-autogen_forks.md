# `db/autogen` became a database apart from `db`

Script: `tests/bugs/access/bug_autogen_forks.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** Five ways made a database of that name, among them the first write of a token for `db/autogen`. From then on acknowledged points
were missing from `db`.

**Cause.** The alias had two callers, depended on the caller's token, and gave way to a database that anybody could create.

**Fix.** `policy.rs` now decides what names mean, and knows no token: `stored_name` for one name, `resolve` for InfluxDB 1's pair, and `rollup_meant`.
Rights are a separate question, `is_granted`, under which a grant on `db/autogen` covers `db` and not its other policies. Writes, SQL, InfluxQL,
listings and commands all call these.

One check of a free name serves creating and undropping, and from level 46 refuses `x/autogen`. It is in the draft and not in replay, so the databases
of that name which exist stay, and can be undropped. The refusal is `Exists` and not `Invalid`: a receiver turns `Invalid` into 400, on which agents
drop the batch, whereas on `Exists` a new receiver resolves the name again and one of 0.5.0 answers 503.

A drop of `db/autogen` is refused. Treating it as `db` would take all of its policies, also when a drop of the old, separate database is sent twice.

No format changes. Usage and admission still count by the name in the request for queries.

**Tests.** The script, and `autogen_is_the_database_itself_and_is_never_made_apart_from_it` and `an_autogen_from_before_the_level_stays_within_reach`
in `crates/catalog/tests/catalog/families.rs`.
