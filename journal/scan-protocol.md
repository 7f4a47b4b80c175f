# The scan protocol

## Seeing a new enough catalog in one round trip

**Problem.** An owner may hold rows written under a newer catalog than the planner saw. If that catalog added a tag, two
series look like one. Our first plan pinned a snapshot first and planned afterwards, which costs every query a second
round trip and a pin to release, for a case that needs a whole write to be acknowledged during the query's first millisecond.

| Option | Why not, or why |
|---|---|
| Pin, then plan, then scan | Two round trips for all |
| Hide rows whose stamp is above the query's | Correct, since they were sent after the query began. But a flush merges them with the rest, so it needs a fallback anyway |
| Plan again from scratch | A storm can overtake every try |
| **Scan at once, and keep the snapshot only if its stamp is too high** | Chosen. The usual query is one request and leaves no state |

The first version promised one replan. That was wrong for a table on several shards: a shard whose stamp was low the first
time keeps nothing, and can overtake the second try. After one replan the asker now has every owner keep its snapshot.

## Scanning beside the tail read

On 132 machines 3 ms apart a device query took 22 ms, all of it round trips in series: the tail through two relays, then
the scan. The scan does not need the tail's answer, only its agreement. An owner that is asked after the query arrived, and
that a tail read begun after the query arrived still names, holds every write acknowledged before then, in whichever order
the two happened. So both are sent at once. Errors are checked like answers, since "no such table" can be stale too. The
interface takes the whole attempt as a closure, so that no caller can use an early result and forget the check.

## Telling a long scan from a dead owner

A time-out on the first page would have to be as long as the longest aggregate. An owner instead replies "working" after a
second, so the asker can give up on 5 s of silence whatever the scan.

## Bounding large scans

A scan of many pages holds about 20 MB for as long as its reader takes. The first bound refused a scan once its first page
turned out not to be its last. That needed no estimate, and failed: 300 exports at once each built their first frames, were
refused, and built them again, and the node reached 3.7 GB. A scan's size is now read from its plan, before any page is
fetched, and large scans wait in line. The same 300 exports then peaked at 0.5 GB.

Both versions could deadlock, which showed as a third of 24 concurrent exports failing on a split table. A query held its seat
on one owner while it waited for a first page from another, and others did the reverse. A large scan now sends an empty first
page, and joins the line only when it is being read.

## Sharing long scans

Segments are sorted by series key, not by hash, so cutting by hash would have every helper read every page. Parts are cut by
time. The memtable was the obstacle: with 2% of points up to a month late it overlaps every part, and its rows must be merged
with the segments' before filters run. Sending each helper its rows would cost an encoding as large as a flush, so the owner
just flushes. A manifest says how many points a segment has, but not how many a filter will touch, so a scan is shared only
after it has run alone for half a second.
