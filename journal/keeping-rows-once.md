# Keeping a logged row once

## The problem

Each row was written as a slot, and about five seconds later as a reel: 4.4 and 4.2 of the mix's 10.6 bytes a point. That was so even with `--undo-window 0s`, since a feed's cursor must last five minutes.

## Options

Only the last was built. The figures of the others are computed for the whole mix, at 900 slots a second.

| Option | Verdict |
|---|---|
| Keep the slots, and let a reel only point into them | A day is 78 million keys in the bundled store's memory and checkpoints. A slot holds many databases, so one final delete in a small one rewrites the whole cluster's day, where it now rewrites that database's. Both are bearable only for a short window |
| Let the store compose a reel of ranges that it has | The same count of extents, and erased bytes would lie between live ones. It needs a new store level, which cannot be undone |
| Keep only keys and times, and take the values from the flushed segments | The true floor. But a segment has only the last value of a point, and a writer does not know the segments |
| Keep no past at all without a window: no horizon | Also saves versions and markers. But erasures go unrecorded then, and a past that begins later looks back only 4,096 entries for them |
| **Write no reels while nothing can read them** | Chosen. It also frees the six minutes of disk. With a window or a feed, [dense rows](dense-rows.md) alone make the difference |

## The rule

The first design had a state, "rows are not kept", with a way into it and out of it. Every reader of the past would have had to know of it, and a writer with a stale catalog could trim just after it had ended.

Now there is no state. A writer that trims without reels adds `ForgoRows` to the same intent, which makes a cut and moves the horizon there. So the old invariant stays true: every slot that was trimmed since
the horizon has a table of contents. `verify`, restores and the scrub needed no change. The draft refuses the intent if anything may read the rows, and the writer then packs them as ever.

| Reader | How the draft knows |
|---|---|
| The coordinator's window | Its note that the window is zero |
| An undo that another node offers, by its own flag | That note holds a hash of the offers that it has seen, so a new one voids it in the same entry |
| A restore or an undelete | Its graft |
| A cursor | A note that a feed commits before it gives one out |
| A cursor of the older release | The raise itself writes that note, if there is a database |

**The wrong guess** was that the feed's note could lapse after five minutes. A cursor lasts five minutes from the first change that it has not passed, which in a quiet database may be tomorrow. But none outlasts
131,072 entries, so the note is counted in those, and no rule asks a clock.

The cut is dated a nanosecond after the last, since a writer's clock is not checked as a cutter's is. A stream with freed slots always packs: its floor may later pass them with no new horizon.

## What is left

One consumer of one database has all databases' rows kept. Telling them apart needs a table of contents that says whose rows it leaves out, or an old cursor would take that for silence.
