# Dating cuts

A restore bisects the log by the cuts' dates. Any writer dated its own, so they did not rise, and a dead writer made none.

## Clocks

| Option | What is against it |
|---|---|
| Dates never fall | After 400 days ahead, no cut has a true date for 400 days |
| The last cut in the log that is dated before the time | After clocks were *behind*, every earlier time means that cut |
| Dates by the count, which ignores jumps | After a machine has slept they lag for hours, and a restore holds the mistake that it is to undo |
| **Dates rise within 10 s, and a larger fall is recorded** | The quiet before a jump ahead cannot be told from the jump, and is refused |

A jump back is never a stop or a sleep, so while it is doubted cuts are dated by the count. A recorded fall therefore means that the older dates were wrong, and the newest run has the say.

## A writer that died

| Option | What is against it |
|---|---|
| Take the later cut | In an idle cluster its writes may be hours after the time asked for |
| Refuse the times in between | After a crash of all nodes, that is the whole outage |
| A time in each slot | A new form of slots and reels, so a new level |
| **The store's date of the last slot, noted by the successor** | It is in whole seconds. Where another stream of the database went on under the same stamp, the restore is refused |

The first plan was a note "whole since", with a new key from each restore of a backup. Neither was needed. The past stays whole if cuts and reels go on through a lowering, and
`cluster/inherited` already tells which entries were made on another bucket.
