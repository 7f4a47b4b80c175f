# Contradictions in the manual of 0.8.0

An independent reading by a model found 65 places where two documents of 0.8.0 disagreed, 62 promises that had been reworded since 0.5.0, and 11 limits that stood in for fixes.
Each was compared twice with the pages of 0.8.1, and the second pass found that later fixes had outdated two of the first's mends. All labels are model-labelled.
*Run* means that it was also tried on a cluster, and *code* that it was read there. The rest rest on the pages and on the scripts that they name.

## The core (18)

| The pages disagreed on | Outcome |
|---|---|
| Whether a roll fails no request without condition | The README and `upgrading.md` name room and notice. The 504 in a roll is fixed: `erasing/order_starves_under_old_coordinator` |
| Whether a query node can be the steward | Page mended: only while no worker is fit (code) |
| Whether a restore has a dead writer's last second | Product fixed: `sites/restore_lacks_last_writes_of_dead_writer`. The exception for a catalog that cannot commit is gone too |
| When deleted rows free their space | Page mended: `shards.md` counts from when the deletion is final |
| Whether a write waits for an owner | `architecture.md` and `streams.md` mended: only for one that is far behind, and a home is both |
| How long a lost zone holds requests up | `zones.md` gives both figures, each with its machines |
| Whether damage to the catalog stops a node | Page mended: damage to *one* object does not |
| What a starting node reads | Page mended: a cold start also lists the bucket |
| Whether nodes are alike, and their disks only a cache | `architecture.md` and `operations.md` mended |
| Whether a late write can win | `writing.md` mended: one that is still on its way counts from its arrival. `streams.md` speaks only of batches that had reached a node |
| Whether a 400 is final | Pages mended: under the present schema, retention and limits |
| Whether 204 means that queries see the line | Page mended: a retention can hide it (run) |
| Whether the operator's token queries without the store | Page mended: it is accepted, and no query succeeds |
| Whether creating a table that exists gets 409 | Page mended: one without columns is given them (run) |
| Whether a write is answered within 5 s | No contradiction: the fault tests demand more than the guarantees |
| Whether the lesser known issues lose no data | The losses are fixed, or have moved to the README |
| Whether Telegraf and Grafana work | README mended: they should, and have never been run |
| When a dropped database frees its space | Page mended: once the drop is final |

## Queries and clients (21)

| The pages disagreed on | Outcome |
|---|---|
| Whether `INSERT` rounds an integer | Product fixed: 400 (run) |
| Whether `increase` takes a sliding frame | Product fixed (run). The page had meanwhile been changed to say 400, and is changed back |
| Whether two devices in a group get 400 | Changelog mended: only if they share a time (run) |
| Whether a course takes any range | Page mended: it points to the ranges that get 400 |
| Whether a rollup's chart takes `date_trunc` | Product fixed: `reports/chart_of_rollup_by_date_trunc_is_refused` |
| Whether a bucket that is given whole is true | No contradiction: it is that whole bucket's figure, and the table below the promise says so |
| Whether groups by a tag need bounded memory | Fixed for several tags, and for the latest readings of millions. **Other forms are [open](../docs/known-issues.md), and the promise stands** |
| Whether nodes keep nothing between calls | Page mended |
| Whether Flight can run replaced values | Fixed among new nodes. **Open** beside two of 0.6.0, which `clients.md` now says |
| Whether a roll fails a PostgreSQL statement | The README links to that exception |
| Whether `= ANY` takes an empty list | Product fixed (run) |
| Whether a statement changes a setting | Page mended: a session's, and never a node's (run) |
| Who may change a table without time | `tokens.md` mended: both grants, and not the operator's token (run) |
| Whether a `GET` changes anything | No contradiction: SQL's does not, and InfluxQL's `INTO` does (run) |
| How wide `FLOAT` is | Product fixed: 64 bits (run) |
| Whether an estimated percentile depends on the order | Page mended: a t-digest does |
| Whether a 4xx is final, and a refusal quick | `limits.md` mended: it lasts until what it names is changed, and a busy database's queries wait first |
| Whether an export may be loaded again | Page mended: that overwrites a correction |
| Whether a pipe's lines go within 0.2 s | Page mended: only line protocol |
| Whether courses and rollups wait for a level | Pages mended: they do not |
| Which paths and statuses a node has | Page mended: it lacked four paths, and a statement's 504 |

## The operator's tools (26)

| The pages disagreed on | Outcome |
|---|---|
| Whether a backup of S3 needs a quiet moment | `backup.md` mended: only below level 70, or with keys that cannot write (code) |
| Whether a release without a new level is judged | Page mended: while releases differ (code) |
| Whether a roll blames a deletion on the release | Product fixed, at every level |
| Whether a standby answers 409 or 503 | Product fixed: 503 |
| Whether a lost slot gives the feed 410 or 500 | Product fixed: `admitted/young_cursor_is_too_old_after_lost_slot` |
| Whether a cursor outlasts a switch | Page mended: six minutes are copied |
| Whether a lowering drops nothing and fails no request | The past now goes last. The page names it, and the requests that need the higher level |
| Whether open bugs are given as limits | A dead writer's last second is fixed. Four pages that describe an open bug now call it a known issue |
| Whether the lesser known issues lose no data | As in the core |
| What damage cannot be noticed | `damage.md` lists a copy's old manifest. `standby.md` has rot at a standby |
| Whether `verify` checks the past | Product fixed: `admitted/verify_passes_lost_reel`. `damage.md` says what it leaves out |
| Whether the store restarts beside one peer | The changelog links to the conditions |
| Whether the store goes by no clock and misses no key | No contradiction: its promises are those without `--accept-loss` |
| How often the store checks its files | Page mended: a round can take a week |
| What the bundled store holds with two tiers | Page mended: it is rows that leave it, and no level is needed |
| Whether nodes keep their folders | Page mended: only after a move |
| Whether a move takes a running cluster's backup | No contradiction: only if that cluster is lost |
| Whether a node of 0.5.0 can join later | Product fixed, and the page no longer says that a paused one joins again (code) |
| Until when `rollout undo` works | Page mended: under the hold, and after a lowering |
| Where repairs are described | Link mended |
| Which commands and flags exist | Page mended (run) |
| When a primary waits for its standby | Page mended: also to raise the level |
| Whether what was deleted stays gone | `guarantees.md` mended: stranded deletions must be repeated |
| In what order one request's rows are fed | Page mended: only different series are in none (run, with 6,000 lines of three series) |
| When an old site stops taking writes | Page mended: once it reaches the new one |
| What is in the way of a lowering | Page mended: also a standby and a cordon (code) |

## Promises that were reworded between 0.5.0 and 0.8.0

| What became of them | Which |
|---|---|
| Stated again | A write's 5 s and a node's memory; serving with half the nodes down; no panic; no wrong eviction; no write failed by an erasure; a whole answer or none; damage never misread; a backup fails no request; an altered body is not kept; no guesses at the peer secret; the store's unit needs its volume |
| Never dropped | That no segment is lost between two tiers is in `testing.md`. The wait after a minute's outage is there too, with another bound: 120 s for every request, in place of 45 s for the oldest |
| Kept by a fix | `verify` reads the past. No node of 0.5.0 joins. A correction is not blamed on the release from level 91. Two volumes can be put back in turn. A small node refuses what it cannot hold |
| Changed with a feature | The level falls at a lowering. P1 and P6 hold within a site. Query nodes do not take over. SQL and Flight write, and can get 504. Deleted rows stay for the undo window. PostgreSQL's connections close with their node. Tokens and retentions go by clocks. Old releases need a migration, and the store has level 3. Older segments are left for 14 days |
| Narrowed by earlier fixes, where the old words gave wrong answers or passed the memory | Escapes and precision by endpoint. Repeating a drop. The limits on new columns, names and large sorts. Courses and loads that are refused. A rollup's edges and digits. `restore --db` and `repair` need consent. A token's queries end without the catalog. Series with a tag that is newer than a query's plan |
| Still weaker, with a known issue | Some groups by tags can get 400 for memory. A slow export can be broken off. A half-closed client can go without an answer. A single correction below level 91 |

## Limits that had stood in for fixes

| Limit in 0.8.0 | Now |
|---|---|
| A young cursor gets 410 after a lost slot | Fixed |
| A restore lacks a dead writer's last second | Fixed. Where the state is not known it gets 409 |
| A copy's old manifest shows deleted rows | Fixed within the undo window. **Open** after it |
| A switch was refused, and a node took 128 s to exit in one | Two causes of the first are fixed. The second did not show in six stagings |
| The past goes as a lowering begins | Fixed: it goes last |
| An order gets 504 in a roll on a slow store | Fixed |
| A failure at 30 million points a second became "has not been run" | The README gives the failure again. **It has not been run since** |
| P7 covers a lowering, though no story of that had passed whole | The promise stands. Eight lowerings and 18,000 requests failed none, under light load only |
| `INSERT` rounds, a standby answers 409, `verify` skips the past | All three are fixed |
| The target of 1.15 cores became 1.3, and a missed one left the README | `performance.md` has the missed one, and gives the first as 0.6 times the cores of 0.6.0 |
| A failure of the release check may be listed as open | Struck from `CONTRIBUTING.md` |

## What the fixes of 0.8.1 have narrowed

From `git diff 2e53debc -- docs README.md`. Words that only brought a page into line with another are listed above.

| Page | 0.8.1 adds | Why |
|---|---|---|
| `past.md` | A restore gets 409 for nine kinds of time | 0.8.0 gave a wrong state for them |
| `past.md` | Restores and undeletes wait for a backup's pin, and get 504 after ten minutes | The backup lacked their rows |
| `past.md` | A database takes 100,000 final deletes in a window | In 0.8.0, 20,000 ended every database's past |
| `past.md` | An undrop lacks what a final delete of its name has erased | Erased rows came back |
| `past.md` | After a final retention, a restore lacks the figures of rows that were not rolled up by its time | They cannot be computed without the erased rows |
| `past.md`, `standby.md` | A promotion can leave an undelete part done on a slow link | 0.8.0 always did. **The rest is open** |
| `http-api.md` | A half-closed client is answered later, and not if it closes late or only its TLS | Its write could replace a later one. **The missing answer is a regression** |
| `standby.md`, `tokens.md` | A superseded site refuses scoped tokens, and a lagging standby gives an unknown one 503 | Revoked tokens worked there |
| `standby.md` | The lag is null after a full restart | It was taken from a clock that may be slow |
| `tokens.md` | A revocation waits for writes, and gets 504 beside a silent writer | They could land after its answer |
| `limits.md`, `feed.md`, `followers.md` | Small nodes take fewer databases and names. A full tail of the log, old indexes, large rows of the feed and a pin's slots have bounds | Each passed `--memory`, or the store's room |
| `sql.md`, `influxql.md` | A running `*` fails at a row with a newer field, and matching ends after 5 s | The row was shown without it, and matching outlived the time limit |
| `historian.md`, `assets.md`, `loading-files.md`, `cli.md`, `clients.md`, `postgres.md` | More queries, views of 0.8.0, files, runs without fresh values and time zones are refused | Each could give or save wrong values. **Some right ones are refused with them,** which are [listed](open/siblings-of-the-fixes-in-0.8.1.md) |
| `store.md` | A restart beside one peer has more conditions, and a ring that moves must name every ring | An old disk could vote, and a copy could join its original |
| `postgres.md` | A pooler should use one node | **It stands for an open bug,** which the README lists |
| `two-tiers.md` | Repairing the pairing of 0.5.0 needs `--accept-loss` | It could take a copy's bucket |

The changelog of 0.8.0 said that earlier releases let an overwritten value win when a stream came back to a node. [None does](bugs/writes-stream_that_returns_reorders_slots.md), and the line is gone.
