# The writes' seconds

## The problem

In the utility's burst a write's p99 was 1 to 3 s, with the disk 68 to 96% busy at half of what `dd` got from it. Nobody had traced what a slot's sync waits for.

## The trace

Four bursts on a virtual machine of 32 cores, with `perf record -a -e block:block_rq_issue -e block:block_rq_complete` and every process's metrics once a second.
The disk is virtio, with ext4 that has no journal and discards what it frees. It serves one request at a time, so a request's cost is its end less the later of its start and the end before.
Builds were paused, but other tests ran beside all but the first.

| A second of the first run | Log data: requests, MB, ms | Inodes: requests, ms | Flushes: requests, ms | Reads, ms | Discards, ms | A write's p99, ms |
|---|---|---|---|---|---|---|
| 19, calm | 2,110; 285; 219 | 3,135; 141 | 2,072; 82 | 0 | 3 | 38 |
| 24, the meters' flush | 1,832; 955; 423 | 2,429; 123 | 1,571; 87 | 1 | 16 | 143 |
| 33 | 73; 73; 420 | 106; 218 | 46; 53 | 264 | 14 | 3,015 |
| 37 | 19; 24; 448 | 19; 406 | 6; 139 | 17 | 0 | Refused |

**The seconds came from the device.** After 15 GB it began to pause after each write request, whether of 4 KiB or 2 MiB: for 4 ms, then 8, 10, 17 and 34. Reads were not followed by pauses.
It stayed slow for half a minute after the load had ended. Its flush takes 40 µs, so its host buffers writes, and a short `dd` measures only that buffer. The likely cause is that the buffer was full:
31 GB had been copied to the disk just before. The other three runs wrote as much or more, two of them back to back, and never met it. The host cannot be seen from inside, so that stays a guess.

| Suspect | Finding |
|---|---|
| Bytes written twice | None. 90 MB of slots a second made 285 MB of log on three replicas, and the store copied 3 kB a second to free files |
| Too many small syncs | They take 45% of the device, but share syncs as soon as it slows. A put took 1.3 ms in the store, of a slot's 9 to 10 ms in its node |
| Reads after moves of shards | The first run's pauses began with 220 MB of them a second, which was the wrong lead: the other runs read up to 576 MB with no pause |
| Discards | Few in the burst, which ends before most of its WAL is deleted. In a longer run they are the largest cause on a sound disk: 0.2 ms a megabyte, for gigabytes at once |
| Segments in the same log | Puts of one part took no turn, nor did any put in a process that only followed the WAL's group, and after a second's wait all went at once |
| Memory shared with large puts | Possible from 64 of them in one process, by the code. Not seen |
| The store's judge of its disk | It made the slow device worse. The three processes shared it, yet each in turn called it slow, and 33 hand-overs held writes for up to 0.8 s each. 27 of them failed |
| The nodes' caches of segments | In the third run memory was short, and the kernel wrote out 2.9 GB of its page cache in three seconds. That gave a p99 of 1.1 s |
| Cores | With a sound disk, the seconds with a p99 of 80 to 300 ms are those of flushes and moves. Queries are as slow then, and at most 6% of the store's puts take over 16 ms |

## What was changed

`cargo bench -p windlass-store -- burst` offers three store processes the burst's slots, flushes in waves, and the deletion of both.

## What stands in the way

- **The device.** Three replicas on one disk write 0.3 to 1 GB a second, and 20 GB in all. Where it will not take that, no order of writes helps.
- **The page cache,** where nodes share the store's disk. Writing each cached segment out at once would smooth it, but adds a fourth copy of those that are merged away before the kernel writes them. Not built.
- **A limit on requests.** A sync is three: the data, the inode and the flush.
- **The store's CPU** is about 1 ms a slot, in waking threads. No function has over 5%. It falls with the number of slots, which the writers decide.
