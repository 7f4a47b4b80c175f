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
