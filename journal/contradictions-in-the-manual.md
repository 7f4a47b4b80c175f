# Contradictions in the manual of 0.8.0

An independent reading by a model found 65 places where two documents of 0.8.0 disagreed. Each was compared with the pages of 0.8.1. Those marked *run* were also tried on a cluster, and those marked *code* were
read there. The rest rest on the pages alone.

## The page was wrong or incomplete, and is mended (31)

| Page | What it says now |
|---|---|
| `followers.md`, `glossary.md` | A query node is the steward only while no worker is fit (code) |
| `shards.md`, twice | Deleted rows, and a dropped database, keep their space for the undo window |
| `architecture.md`, twice | A write waits for its writer, and a home is both writer and owner. A node's folder also notes the last entry |
| `catalog.md`, twice | It is damage to *one* object that stops no node. A cold start also lists the bucket |
| `writing.md` | A request that is still on its way counts from its arrival, as the guarantees always said |
| `guarantees.md`, twice | A 400 is final under the present schema, retention and limits. Stranded deletions must be repeated, as `standby.md` always said |
| `http-api.md`, three times | Retention can hide a saved line. A table without columns is given them (run). It lacked four paths, and a statement's 504 |
| `limits.md` | A 4xx lasts until what it names is changed |
| `tokens.md`, twice | No token makes a query work without the store. Views and tables without time need both grants, and not the operator's token (run) |
| `deploying.md`, twice | A release without a new level is judged while releases differ (code). `rollout undo` relies on the hold |
| `feed.md`, twice | A switch copies six minutes. Within one request only different series are in no order (run: 6,000 mixed lines of three series kept theirs) |
| `going-back.md`, three times | The past is dropped. Repairs are in `damage.md`. A standby and a cordon are in the way (code) |
| `two-tiers.md` | It is rows that leave the bundled store, and no level is needed |
| `backup.md` | Nodes keep their folders only after a move |
| `cli.md`, twice | It lacked `standby`, `stores trust` and four flags of `up` (run). Only line protocol streams from a pipe |
| `losing-a-site.md` | The old site stops taking writes once it reaches the new one |
| `store.md` | The daily check can take a week |
| `moving-from-influxdb.md` | Loading an export again overwrites a correction |

## The same, in the pages on SQL (4)

A sliding frame gets 400 (run). A session's settings can be changed, and a node's cannot. A t-digest depends on the order. Courses and rollups wait for no level.

## Gone already, by a fix or an earlier edit (17)

- A restore's last second, and open bugs that were given as limits.
- `INSERT`'s rounding of large integers (run), `FLOAT`'s width (run), `date_trunc` over a rollup, and `= ANY` of an empty list.
- Flight's replaced parameters, and "nodes keep nothing".
- A deletion that a roll blames on the release, a standby's 409, and the feed's 410 for a lost slot.
- What `verify` checks, the list of what cannot be noticed, and a late node of 0.5.0.
- The old manifest and the rounding that were listed among harmless bugs, reported twice. That page still has one loss of 0.7.0, which is no bug of this release.
- The slowest request after a lost zone.

## No contradiction (6)

- A move takes the backup of a running cluster only if that is lost.
- A rollup's last second, and the historian's refusals, are each given in the table that follows the promise.
- The fault tests demand answers within 5 s, which is stricter than the guarantees.
- The store's promises are those without `--accept-loss`.
- SQL changes nothing by `GET`, while InfluxQL's `SELECT … INTO` and `CREATE` do. Each page is right.

## The product falls short, and the promise stands (1)

An aggregate whose keys include a tag should need no more memory as the table grows. With very many groups it can get 400, which is among [the known issues](../docs/known-issues.md).

## In the README and the changelog (6)

These summaries leave out a condition that the manual has.

| Where | What |
|---|---|
| README, twice | A roll needs room and notice, and closes PostgreSQL connections |
| README | Telegraf and Grafana have never been run |
| Changelog | A backup of S3 needs no pause in writes, but one in splits and trims |
| Changelog | The store's restart beside one peer has conditions, to which it links |
| Changelog | Two devices in one group get 400 only if they share a time (run) |
