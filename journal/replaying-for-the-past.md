# The coordinator's replay

A roll on 150 machines stalled for 4 s at its end and at the raise. On one machine the coordinator's event loop was busy for 0.3 s at the raise, decoding the catalog.

Each new coordinator's janitor needs the catalog at the horizon, twice. It replays the log from the last anchor before that, and until the horizon has passed an anchor, from the first entry. That is so for a whole undo window
after a raise across level 90 or the restore of a backup. Five million records take about 3 s, and all of it ran on the event loop, beside the commits.

| Change | Covers |
|---|---|
| A replay leaves the event loop after 256 KiB | Every replay. Anchors are made only every half hour, so one can be long at any time |
| An anchor is stored before a past begins, if the log has 4,096 entries | The replay from the first entry. A past that 0.8.1 began has none |

Anchors by bytes and not by entries would also cover a short log of large entries. That was not built, since such a replay no longer holds anything up.
**That this caused the 4 s is not shown,** and neither change has been timed.
