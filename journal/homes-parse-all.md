# Keeping a referred write at its home

## The problem

A home handed a write back to its receiver in three cases: it added a column and had a line over a second old, it had a line to refuse, or it had waited 1.2 s for the catalog.
The first is nearly every real write of a storm. The benchmark hid it, since its lines had no timestamps. The receiver then parsed the body with cold schemas and asked for the columns itself,
so the fallback was dearer than the path, and came just when the cluster was busiest. A body for several homes was always parsed that way.

## The design

| Question | Chosen | Not chosen, and why |
|---|---|---|
| An old line with a new column | The home reads the tail, as a receiver would | |
| A line to refuse | The home names it and saves nothing. The receiver sends the other lines again | Saving them at once. If the home then failed, its successor could only say "saved", so every referred write in flight would get 504 or a wrong 204 |
| The home makes a column, a shorter retention follows, and the body comes back | The write fails, and can be sent again. A remark tells the receiver whether columns were asked for | Refusing the line leaves its column behind. Waiving its age would save lines that an acknowledged order forbids, whenever the receiver's catalog is behind |
| A slow catalog | The home waits until the write has 0.4 s left, and the receiver then gives 503 | Answering "overloaded" would have the receiver refuse that database's other writes too |
| A body for several homes | It is inflated and cut by table and tag. Each piece is gzipped | Plain pieces have four times the bytes of rows, and most cross a zone. The guess from a body's first lines is deleted |
| A line whose home only its row can tell | The receiver parses the whole body | Parsing only that line beside the pieces could split one request between two default policies. Doing so after them doubles the wait |
| A line that reads differently beside other lines, as with a stray quote | The same. A seeded test checks the rule | |

A receiver of 0.8.1 has no guard for the retention, so remarks are under level 104. Until the raise a storm costs what it did. The cut and the longer wait need no level.

## Figures

Eight cores of a crowded Xeon host, with the store on a tmpfs, in turn with the commit before. The new build also had the changes of [a lost zone](store-outsiders.md), and the first two of [slow peers](slow-is-not-dead.md).
By itself, a prototype of reading the tail took the storm from 5.5 cores to 2.15 on another host.

| 5,000 raced columns a second on 150 nodes, 15 s | Cores | p99, s | Writes returned, of 76,000 | Failed attempts |
|---|---|---|---|---|
| Before | 6.59; 6.17 | 12.4; 8.9 | 61,952; 60,765 | 2,513; 1,730 |
| After | 3.87; 5.03 | 0.41; 4.7 | 2; 3,092 | 0; 25 |
| After, with the store paused for 0.4 s | 3.60 | 0.98 | 0 | 0 |

In the bad run the homes grew from 4 to 8. Its returns were probably of bodies whose shards had moved, which were followed only in a write's first 0.6 s. They are now followed three times at any age.

The cores of the mix follow the number of homes, which the steward chose differently in each run, so only the loads compare:

| The Brightwater mix on 150 nodes | Cores | Homes | Schema loads a second |
|---|---|---|---|
| Before | 4.02; 3.93; 6.62 in a collapse | 5; 5; 33 | 3,045; 3,128; 3,783 |
| After | 3.59; 4.50; 4.30 | 4; 7; 8 | 746; 945; 755 |

**A wrong guess:** that build left a body to its receiver if it had 16 KiB for each table. The largest database's batches have about that, so a fifth of all points were still parsed cold, and they made nine tenths
of the loads. The rule is now over 16 KiB for at most 8 tables. That has not been measured.

## One path at every size was not adopted

The receiver's own parsing cannot be deleted: it serves new databases, `accept_partial=false`, bulk loads, SQL's inserts, and tables that are divided by whole series. So referring in a small cluster would add a path's use
and remove none. It also [measured worse](homes.md#figures) on six nodes, 1.99 cores against 1.95 on the Brightwater mix, and was not measured again with the cut.
