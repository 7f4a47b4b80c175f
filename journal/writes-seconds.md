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
On another such machine, three `dd`s with syncs and no database wrote 2.9 GB/s for 3 s, and then 0.38 to 0.45 for 24 s. The burst needs 0.47 to 0.52.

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

| Change | What it does |
|---|---|
| Freeing in steps | While slots pass, a process frees 4 MiB at a time, and rests twice as long as that took. After 3 s the rest goes at once, so that it keeps up with any load |
| One window for a process | All its puts of over 64 KiB share 2 MiB in flight, also where it only follows the WAL's groups. A part that took over 10 ms is followed by a rest, in the first 5 s of a burst. A turn ends once the WAL has had four times its bytes, so flushes are not starved |
| Memory of its own for the WAL | Puts hold theirs while they wait for a turn. Not measured |
| A relative judge | A leader's disk is late only beyond twice what its follower's recent syncs took |

These ran in turn on 8 cores with builds paused. A *wave* is 32 MB from each of six nodes. The limit is a `blkio` group's, which stalls all writes for the rest of each 100 ms.

| Disk | Figure | Before | After |
|---|---|---|---|
| As it is | A slot's p99, ms | 56, 45, 82 | 12, 19, 13 |
| | A wave's median, ms | 289, 328, 269 | 283, 411, 307 |
| | The store's cores | 0.82, 0.98, 0.82 | 0.89, 1.01, 0.96 |
| Held to 600 MB/s, of which slots take 300 | A slot's p99, ms | 250, 179, 179 | 81, 85, 86 |
| | A wave's median, ms | 1,625; 1,659; 1,516 | 1,329; 1,622; 1,624 |
| | The store's cores | 0.82, 0.91, 0.87 | 1.00, 0.93, 0.86 |
| Behind 32 writers of 2 MiB, at a fifth of the load; one run | A slot's p99, ms | 2,912 | 635 |
| | Hand-overs | 11 | 0 |

**The cost** is about a tenth more CPU in the store under this load, which is near the runs' spread; fewer slots share a sync. On a disk that is held to 1,200 requests a second, slots gain nothing (p99 391 and 406 ms),
and a wave takes 3.4 s for 2.4, in one run each. **The whole burst showed no gain:** it frees little, and its two runs with these changes (p99 860 and 239 ms, none failed) and two without (20 s and 104 ms) were decided by the device, the page cache and the cores.

### Each part, and what lost

One run each of a draft, beside other work on the disk. A slot's p99 in ms.

| Variant | Disk as it is | At 600 MB/s |
|---|---|---|
| Before | 80 | 249 |
| The draft: the window, rests as long as each part, freeing in steps | 18 | 58 |
| Freeing at once | 84 | |
| No rests | 16 | 140 |
| Rests three times as long | | 49 |
| Parts of 1 MiB | 8 | 74 |
| Parts of 512 KiB, with and without rests | 19; 7 | 68; 82 |
| The third replica fed as before, where the draft fed it at each megabyte | 15 | 66 |

So the steps make the gain on a fast disk, and the window with its rests on a slow one. The draft's rests were cut back, since they would halve what a distant store takes of flushes.

- **Smaller parts** help only where the target is met anyway, and each is a chunk that stays in every replica's memory and checkpoints.
- **Feeding the third replica sooner** gained nothing, for more syncs.
- **The judge** first allowed for the follower's last message alone. That may be a heartbeat, and two hand-overs were left.
- **Using dead files again** would spare the discard and the inode's write: a file of 256 KiB syncs took 29 ms, against 45 and 6 to free it. But a stale record passes its checksum, so released binaries would replay it.
  `FALLOC_FL_ZERO_RANGE` avoids that, but discards here, and then costs as much as a new file. So does allocating first, and `RWF_DSYNC` changes nothing.
- **A slice of 0.1 ms from the scheduler** for the store's threads cut their wait for a core in a flush from about 1.1 to 0.85 s a second, in one burst. Writes were no quicker.

## What stands in the way

- **The device.** Three replicas on one disk write 0.3 to 1 GB a second, and 20 GB in all. Where it will not take that, no order of writes helps.
- **The page cache,** where nodes share the store's disk. Writing each cached segment out at once would smooth it, but adds a fourth copy of those that are merged away before the kernel writes them. Not built.
- **A limit on requests.** A sync is three: the data, the inode and the flush.
- **The store's CPU** is about 1 ms a slot, in waking threads. No function has over 5%. It falls with the number of slots, which the writers decide.
- **The Brightwater mix's p99** of 11 to 13 ms is not the store's: a slot takes 1.3 ms there, the read of the tail included.
