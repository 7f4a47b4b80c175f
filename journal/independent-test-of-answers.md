# An independent test of answers

Segment format 3, partitions, followers, pushed scans and the analyst's SQL had only been tested by their authors. A tester, a model that had written none of them,
ran them as separate processes at level 94. The harnesses were throwaway scripts.

| What | Checked against | Under | Size | Wrong |
|---|---|---|---|---|
| Random aggregates, top lists, selectors, `latest`, joins and raw rows, at owners and query nodes | DuckDB, over a log of what was acknowledged | Overwrites, late rows, odd and missing tags, deletes, undeletes, dropped fields, splits, changes of order, compaction, kills, pauses, rolls from 0.6.0, lowerings | 9 runs, 16,000 queries | 0 |
| The same | The same | Segments, manifests or slots deleted while all nodes were down, and later put back | 14 losses, 3,100 answers; 176 others got 500 meanwhile | 0 |
| The same, on 400,000 and 600,000 series, so in bands | The same | Overwrites, compaction, kills, both formats | 3 runs, 1,000 queries | 0 |
| Reading one's own writes, deletes, views, `UPDATE`s and `INSERT … SELECT` at any node | Counters, and a sum that transfers must keep | Kills, pauses and changes of order; query nodes, and followers of hot shards | 10,000 reads | 0 |
| Random formulas of extreme values; joins by spans, semi-joins and windows | The same from raw rows; DuckDB | Half flushed | 2,000 queries | 0 |
| Historian arithmetic, through psycopg | A model written from its page | Gaps, NULLs, restarts, clock changes, rollups, views and joins | 1,188 queries | 0 |
| A wind operator's jobs, through psql and pandas | DuckDB | Generated data with gaps and NULLs | 27 statements, two of them without rows | 0 |
| Rights across databases and through views | The page on tokens | Three tokens; HTTP and PostgreSQL's protocol | 47 statements | No leak |

## What found bugs

The random runs found none. All seven finds came from single statements, most written after reading code that decides by a name or a spelling:

- `INSERT … SELECT` chose between tag and field by a column's name, and `INSERT … VALUES` gave a column one type before casting it. Both lost rows. The tester read their fix, and did not run it.
- [Three checks of courses](bugs/sql-courses_bridge_what_is_left_out.md) each knew one spelling.
- PostgreSQL's port misread [whole decimals](bugs/clients-postgres_whole_decimal_is_integer.md) and [names of three parts](bugs/clients-postgres_lists_own_database_for_other.md).

## Volume

One run each, of an optimised build on a crowded machine, so go by the bytes.

| Check | Target | Result |
|---|---|---|
| A cold scan after a split into 17 shards | 1.5 times the bytes | Met: 77 MB for 75 |
| 12 million rows of one series, exported in order | It ends | Met, in 3.6 s |
| 10 million meters | 6 bytes a point; a sum within `--memory` and 2 s; each one's latest reading | **Missed.** 2.8 bytes and 304 MiB, but the sum took 4.0 s, and the latest readings got 400 for memory |

## Left

- Refused, though it should work: a subquery in `VALUES`, with an internal error; `increase` over a sliding frame; psycopg2's `= ANY` of an empty list.
- A cast to `FLOAT` has 32 bits, where PostgreSQL's has 64. `INSERT` rounds an integer above 2^53 into a float field without a word.
- Not tested: an aggregate's speed on six one-core nodes; aggregates cut by time among followers, which need a billion points; sets large enough for bands that are shared by several shards;
  `repair` after a loss; a lost page of a table without time.
