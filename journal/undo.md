# Undoing drops and retentions

In a trial as an on-call engineer, a mistyped retention that was put right 14 ms later had destroyed 12 million rows. A drop was as final.

| Design | Verdict |
|---|---|
| Drop as before, and have every deleter honour a pin for a day | Flushes, compactions, sweeps, the janitor and the trimming of streams would each have to get it right. Unflushed rows of a dropped database have no owner to flush them |
| Restore from a backup | Loses what was written since, and needs one to exist |
| Hide first, and drop a day later | Chosen |

`Hide` takes the name away and nothing else. The shards keep their owners, so a hidden database is flushed, compacted and moved like any
other. When the time is up, the steward commits the ordinary drop. Nothing that frees data was changed. Three other places were: the writer of a
stream refuses a batch that was resolved under the old name, a scan leaves out hidden fields, and listings skip hidden databases.

A retention works the same way. The stored period stays as it was, and a setting gives queries the shorter one. That lines which the earlier
period would keep are still saved then needed no code at all.

One order of events would have destroyed data in the first design. A table is given 7 days and its database 1 hour, both still open to undoing. If the
database's period is carried out first, the table has no stored period of its own yet, and loses all but an hour. So carrying out a
database's period first gives such tables the old one as their own.

Every checkpoint's root holds the names of hidden things, so their number is bounded. Past the bound a drop is final and says so, because
refusing it would break programs that drop many tables. For the same reason a drop of more than 1,000 fields at once is final.

## The audit trail

A deed travels in the same intent as its change. An object put after the commit was the other choice, but a node that dies between the two
leaves a drop with no author. Deeds are a setting with a counter in the key, so checkpoints needed no new code, and the draft deletes the oldest
beyond 1,000. The log keeps them all.
