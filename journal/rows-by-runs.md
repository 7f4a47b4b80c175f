# Making queries that need whole rows cheap

## The problem

With [parts](parallel-queries.md), an analyst's twelve queries used all cores and still took 2.55 times as long as the faster of DuckDB and ClickHouse.
A profile of each showed five causes. Further queries, written to find gaps, showed two more.

| Cause | How it showed |
|---|---|
| DataFusion hashes and compares a tag for every row | Half of a distinct count; most of a join |
| Joins kept to batches of 512 rows, for the sake of long strings | The allocator was the top function |
| A join against an aggregate was sized as if each row made a group | It ran on one thread |
| Frames were encoded and decoded even within one process | A third of a plain grouping |
| Two inner loops of the scan | Dropping filtered rows branched on each (48%). Moments were summed by an iterator that was not compiled for wide vectors (40%) |
| As-of joins, running totals and moving extremes go value by value | 400 to 760 ns a row. For as-of joins, half of that is DataFusion reading the clock |
| An exact percentile holds all its values | `median(kw)` of 32 million rows was refused |

## Options

| Option | For | Against |
|---|---|---|
| Tags as Arrow dictionaries | No copy for each row | Every function and rewrite meets a second type of string, and a key is still hashed for each row |
| Owners group by a field's value | No rows move, and it uses all nodes | A new message. With many distinct values it is slower than rows, and the planner cannot know that beforehand |
| Moving a frame's buffers into Arrow | Saves a copy | DataFusion's sort charges a slice for its whole buffer, and would spill far too early. Written, and taken out unmeasured |
| **One table of keys that looks texts up once a run** | Serves groups, joins and as-of joins, with any mix of tags, times and numbers | Our own operators, with DataFusion's behind them for other cases |
| **Handing frames over within a process** | No message changes | Does nothing for rows from other nodes |

The first two were reasoned about, and not built.

## What each step gave

Milliseconds of CPU on 8 cores, for 32 million rows; wall time is about a sixth. Each column is one run, on a VM that wanders by a tenth or more.
Builds took six minutes, so changes were measured in two batches. The last column names what a query's profile says it gained from.

| Query | 0.4.0 | First batch | Second batch | From |
|---|---|---|---|---|
| Deviation by device | 248 | 146 | 152 | Moments |
| Correlation | 314 | 220 | 200 | Moments |
| One field over another | 586 | 264 | 236 | Filters without branches |
| Mean by a field's rounded value | 1,092 | 770 | 594 | Keys and `floor` by vectors; handover |
| Percentile by device | 1,124 | 830 | 628 | An accumulator for all groups; handover |
| Distinct values by site | 1,644 | 928 | 704 | Keys; handover |
| Above its own mean | 2,414 | 1,086 | 786 | Lookup join; handover |
| Joined to its site's weather | 3,772 | 2,358 | 1,892 | Lookup join; handover. Turns took its wall time from 2,026 to 403 |
| Largest step | 2,094 | 1,472 | 1,148 | Windows a partition at a time; handover |
| Moving average | 2,652 | 1,776 | 1,288 | The same, and no boxed value for each row |
| Running total | not run | 18,830 | 1,300 | One loop for frames by time |
| Moving maximum | not run | 13,320 | 1,310 | One loop for extremes |
| As of the reading before | not run | 24,400 | 1,830 | Our own as-of join |
| Three percentiles of everything | Refused | 2,070 | 1,590 | The file; handover |

Aggregates at the owners kept only 5.5 of 8 cores busy, since a scan had one slice in flight for each. A scan that makes few groups now has two.
Taken in turn, twice, that cut the wall time of six such queries by 6 to 20%, at the same CPU time.

## Parts that may be large

How many groups an aggregate makes is unknown until it has run. Dividing the weather query by time would have made 680 parts of 47 instants,
each decoding whole chunks. Measuring the first part and trusting that for the rest would refuse skewed data that 0.4.0 answered. So all parts start,
and one that has read more than its share waits for a turn. There are as many turns as parts of the worst size fit.

## Percentiles in a file

Counting equal values would help only rounded readings. Instead large groups write their values to one file for the query, and states carry
positions in it. The answer is found by counting values by their leading 16 bits, then the next 16, until the candidates fit in memory.
`DISTINCT` percentiles and those over windows still hold all their values.

## What is left

A row still costs 15 ns from page to aggregate, where ClickHouse takes 6. It passes through a frame of 2 MB on another thread, with a time
that the query may not want, and is copied again into Arrow. Owners that group by a value would remove that for the power curve and for distinct counts.
It is also the way to make those faster with more machines: a query that needs rows still runs on one node.
