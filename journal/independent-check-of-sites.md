# An independent check of the past, the feed and the standby

A tester (a model) who wrote none of the code ran debug builds as separate processes on one machine, with a recorder and checker of its own.

| Check | How |
|---|---|
| A walk | Each command and route once, with tokens, views, assets, rollups, odd names and clashing types, through three switches and two promotions with a rejoin |
| Faults under load | 3 + 3 nodes, four writers, about 1,500 rows a second, with new columns, splits, deletes and undeletes. Nodes, stores and whole sites are killed, processes paused, and the link cut, also amid a switch, promotion or rejoin. On the bundled store, MinIO and two tiers |
| An exact model | One client's random deletes, undeletes, drops, renames, restores and copies of copies, between flushes, compactions, kills and switches. Undo windows of 30 s and of hours |

Under load, each standby read and restore must have every write that was acknowledged before its newest was sent, and a standby all that is older than its lag.
A feed that says it has caught up must have delivered every acknowledged row, each series in order. After a rejoin both sites must have every acknowledged row.
None of these failed, and the model found no difference.

## Finds

The first four came from reading the code.

1. A restore to a time just after a crash lacked the last writes before it: 3 of 20 rows, 8 s after they were acknowledged. The check under load cannot see this, since it allows 30 s around a fault.
2. Two restores to one time, 0.9 s ahead of the clock, used different cuts.
3. `rejoin` left out stranded rows under a delete or drop that the primary had undone.
4. Cursors as young as 9 s got 410 after a switch.
5. A standby answered `restore` and `undelete` with 409 in place of 503.
6. Seen once: a standby's node that got SIGTERM around a `switch` sent to it held the request, and did not exit, for 128 s. The switch itself was done in seconds.

Two early runs stalled by the harness's own fault: its cut of the link also cut the standby off from MinIO.

## Not tested

Full load, a slow link, large data, wrong clocks, retention in copies, a full disk, several standbys, a roll with a standby, the feed over Flight, and a cursor's full five minutes.
