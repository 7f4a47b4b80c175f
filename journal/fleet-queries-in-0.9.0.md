# Questions about a fleet in 0.9.0

## The figures

`tests/clients/time_large_fleet.py meters`, on 8 cores of a 32-core EPYC VM whose load was over 50. The engines took turns. Each cell is the median of three runs in seconds, with the slowest in brackets. CPU is that of all of Windlass's processes for one query.
The build is a default release build from shortly before the two changes below.

| Query | HTTP | Flight | PostgreSQL | DuckDB | ClickHouse | First run | CPU | Flight over the faster peer |
|---|---|---|---|---|---|---|---|---|
| readings joined to assets | 0.610 (0.652) | 0.546 (0.681) | 0.488 (0.608) | 0.285 (0.314) | 0.228 (0.235) | 0.705 | 2.59 | 2.39 |
| assets joined to readings | 0.461 (0.462) | 0.451 (0.473) | 0.446 (0.491) | 0.238 (0.263) | 0.196 (0.200) | 0.488 | 2.54 | 2.30 |
| percentile by half hour | 0.320 (0.330) | 0.336 (0.336) | 0.317 (0.328) | 0.097 (0.101) | 0.095 (0.107) | 0.322 | 1.01 | 3.55 |
| rows over a threshold | 0.317 (0.326) | 0.311 (0.325) | 0.428 (0.528) | 0.030 (0.031) | 0.444 (0.460) | 0.468 | 1.07 | 10.29 |
| top meters | 0.185 (0.188) | 0.188 (0.191) | 0.186 (0.187) | 0.187 (0.203) | 0.103 (0.111) | 0.184 | 0.94 | 1.83 |
| distinct meters | 0.157 (0.159) | 0.177 (0.178) | 0.172 (0.180) | 0.047 (0.055) | 0.051 (0.059) | 0.169 | 0.90 | 3.81 |
| distinct values by half hour | 0.189 (0.209) | 0.196 (0.214) | 0.204 (0.207) | 0.058 (0.070) | 0.053 (0.057) | 0.213 | 0.99 | 3.66 |
| current values | 0.285 (0.341) | 0.243 (0.246) | 0.333 (0.357) | 0.210 (0.242) | 0.327 (0.330) | 0.208 | 0.99 | 1.15 |
| largest step | 0.446 (0.454) | 0.436 (0.481) | 0.447 (0.448) | 0.755 (0.770) | 0.168 (0.202) | 0.435 | 1.81 | 2.59 |
| increase by meter | 0.469 (0.481) | 0.483 (0.508) | 0.540 (0.546) | 0.208 (0.237) | 0.126 (0.173) | 0.491 | 2.61 | 3.82 |
| last value beside a mean | 0.149 (0.178) | 0.184 (0.206) | 0.190 (0.195) | 0.223 (0.267) | 0.143 (0.149) | 0.168 | 0.93 | 1.29 |
| total by meter | 0.153 (0.153) | 0.157 (0.157) | 0.158 (0.167) | 0.172 (0.174) | 0.098 (0.102) | 0.145 | 0.82 | 1.60 |

The mean of 2.65 against an earlier 2.8 is noise: nothing on these paths had changed. The turbines were timed once on six nodes and then once on one, and no run was over a sixth slower than its median.

## Where the time goes

Every query here takes at least 0.8 s of CPU, or 0.8 µs for each series of 12 rows. On 8 cores that alone is over the peers' whole time for five of the twelve. No function of the scan has over 6% of a profile.
So the target needs a scan that decodes a page's series together. That was not built.

| Query | Beyond that |
|---|---|
| Rows over a threshold | It uses 3.4 of the 8 cores. One stream carries its 1.2 million rows to a client, where DuckDB hands them over in memory. Which step of that stream limits it was not found |
| Distinct values by half hour | `Distinct::add` had 34% and `memset` 12%: it cleared a batch of 2 KiB for each single value |
| Distinct meters; total by meter | Merging groups that are all apart has about a fifth |
| `increase` by meter | Two thirds are outside the scan: pieces are written as text, read back, and numbered by device |

Two small changes came of it. `Distinct::add` takes a few values without a batch, and filters keep their two vectors from one series to the next. Their gain was not measured.

Not measured: the CPU of a wide table's latest row, against 0.8.1.

## Stacked plans against DuckDB

`tests/clients/random_plans.py` stacks filters, windows, groups, joins, set operations and subqueries in any order. Its author wrote none of the planner. Rows kept coming between the queries: late ones, overwrites, NULLs and deletes.

| Cluster | Answers compared | Wrong | Other |
|---|---|---|---|
| Three nodes of 320 MiB that share every scan; three runs | 1,888 | 0 | 3 too slow and 8 refused before the fixes; 1 refused in 794 after them |
| The same with 2 GiB, and splits | 816 | 0 | |
| A node is killed or paused every few seconds: 33 kills and 66 pauses | 394 | 0 | 1 too slow and 1 refused. Answers that broke off or got 503 were asked again |
| A new node beside two owners of 0.8.1 | 360 | 0 | |
| The defaults, with 700,000 meters | 196 | 0 | 1 refused, which had three windows |

They found [a slow join](bugs/strain-null_safe_join_beside_time_crawls.md) and [a refused sort](bugs/strain-sort_is_refused_its_first_rows.md). The generator has no courses, gap filling, rollups or views, and no table gained a tag meanwhile. The gate runs 45 such queries.

## No one tree of budgets

The six ways in which a small node passed its memory or kept others waiting had six causes, and in none was a sum of budgets too large. A merge or a list of tables that is charged to a parent is as large as before, and has nobody to refuse.
So each was bounded where it arises (`bugs/strain-*`), and the least `--memory` stays 320 MiB. The narrowest margin is that of rows of 60 KB: 286 to 297 MiB in seven runs of a debug build, whose code takes 100.
