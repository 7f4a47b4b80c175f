# The utility mix on separate machines

## The question

One 32-core machine holds the whole mix for under a minute, has no delay between its processes, and shares its cores with the load tool. So it cannot say:

1. Whether the new admission and placement carry the mix when a write takes several round trips of 1 to 7 ms. That is where 0.8.1's window stayed at its floor, from 20 million points a second on.
2. Whether they still do after some minutes, with routine flushes and merges.
3. What a true `upgrade roll` and a zone that is cut off cost under it.

| Machines | Why no fewer |
|---|---|
| 6 nodes of 8 cores, in three zones | Two zones must carry the mix, and 0.8.1 was tried on these |
| 9 store processes of 4 cores | The feed keeps five minutes of rows, three times, at 10 bytes a point: 280 GB, on disks of 32 GiB |
| 3 machines of 8 cores for the load | The tool takes up to 12 cores |

## The first try

One run of 175 s, with the first versions of the window, the planner and the flush on several threads (`e8b22e3e` and one fix). The whole mix began as a step from idle. Nodes had `--memory 24GiB --undo-window 0s`.
The machines were virtual (AMD EPYC), and their network goes through tunnels. `tools/load/machines` has the scripts.

**It was not carried, and it did not recover.** The run was stopped before its audit, the roll and the zone. The tool called no answer wrong, but it abandoned requests from second 120 on, and counts those as wrong.

| Seconds | Million points saved a second | Failed attempts | Cores of nodes; store | What was seen |
|---|---|---|---|---|
| 0 to 20 | 14.5 | 150,000 | 15.3; 3.0 | The host took 3 to 4.5 of 8 cores from three nodes. One other node was full |
| 20 to 50 | 31.3, and 39 at best | 196,000 | 19.6; 3.4 | Homes were added, and about 200 shards moved. Unflushed rows rose to 8 GiB |
| 140 to 170 | 26.0 | 176,000 | 18.7; 4.4 | One node was the home of 11 million points a second |

0.8.1 saved 11.1 million in the same step on like machines, on another day. Its windows stayed at 2 MiB. These were 6 to 23 MiB at the end, so that floor is gone.

### Why it stayed down

- **One home's link was full,** at about 200 MB a second each way. Its slots took 200 ms, and the others' 23 to 55. It used 5 of its 8 cores, so the planner, which measures cores, saw no reason to relieve it.
- **That one home made all six nodes refuse.** A node has one window for all homes, and writes for the slow one filled it.
- **The load machines were at their limit too.** Each must send 188 MB a second, and none sent more than 195. So no backlog could have been worked off. That was a mistake in the sizing: use six.

It was also a mistake to borrow the machines before one machine had carried the mix. The same build failed there, a few minutes later.

### Next

1. Slow slots at one home beside fast ones count as a full owner.
2. A window for each home.
3. Then ask again, with six machines for the load.

## The second try

### Its question

One machine now shows [a slow home](a-window-for-each-home.md) being relieved, behind a link that was narrowed for the purpose. It cannot run the whole mix for more than half a minute, nor with a zone's worth of cores to spare. So:

1. Is the whole mix carried for minutes, when links of about 200 MB a second are the scarcest thing? Where does a write's time go?
2. What do a true `upgrade roll`, a zone that is cut off and the catch-up cost under it? Are all answers right afterwards?

| Machines | Why no fewer |
|---|---|
| 6 nodes of 8 cores, in three zones | With a zone gone, each of four takes 140 MB a second from clients, and 30 from its peers |
| 9 store processes of 4 cores | The past keeps five minutes of rows, three times, on disks of 32 GiB |
| 6 machines of 4 cores for the load | Each sends 94 MB a second, which leaves as much again to catch up with |

The whole catch-up is 1.7 GB a second, and these links carry 1.2. It is therefore run at the largest share that fits them.
