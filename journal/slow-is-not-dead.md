# Busy peers

## The problem

On a full host the watch for failures fed the overload. In a storm on 150 nodes and four cores, they made 938,000 probes and 640,000 calls to judges beside 48,000 calls to writers, and took 1,061 detours
round links that were sound. The judges are the oldest members, so they are also the coordinator and homes.

## The changes

| Cause | Change | Cost |
|---|---|---|
| A busy peer answers a judge before its accuser, which passed for a broken link | The accuser waits four times as long as the judge took | None if the judge is quick. A fixed wait, as in the prototype, delays every true detour by 0.2 s or more |
| A peer that waits for the store was probed every 50 ms by everybody | The pauses double while it answers probes and no calls, up to 0.4 s | A peer that dies in such a spell is suspected up to 0.4 s later |
| A node appealed after four fifths of the time that the peer had lately taken, so about nearly every probe | It waits twice that time | A slow peer that dies is accused that much later |
| Each answer later than 150 ms was reported to three judges as a lost packet | A node reports one in 20 ms times the members | |

## Figures

**The first two were not enough.** With them, and with [writes that stay at their homes](homes-parse-all.md), the same run still had 610,000 probes, 376,000 calls to judges, 227 detours, and 37,641 failed attempts against 47,081.
Four cores of this host are less than the storm needs, but the coordinator committed only two entries a second. The other two changes came from that run. They have tests in the simulation, and have not been measured.

With eight cores, a pause of the store for 0.4 s failed nothing and caused no detour.
