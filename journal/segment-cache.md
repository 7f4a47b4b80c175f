# The segment cache

**Problem.** A device query reads a few kilobytes from each of a dozen segments. A hit must cost microseconds, the cache
must survive a restart (a restarted node gets its shards back), and a torn write must never become a wrong answer. These
options were reasoned about, not built.

| Option | Verdict |
|---|---|
| A hybrid cache library | Brings its own threads, clock and recovery scan into code that the simulation must replay |
| A file for each block, promoted to memory on a hit | Either small blocks and a hundred thousand files, or a megabyte read for each 2 kB wanted |
| A file for each segment, with a bitmap of what is present | The bitmap and the data must be kept in step across a power loss, so it needs syncs |
| **A sparse file for each segment, of pages that each carry a checksum** | Chosen. A hole fails its checksum like any damage, so presence needs no record |

With a disk there is no second copy in the process: the kernel's page cache is the memory tier, and gives way under pressure.
A small read is tried on the calling thread with `RWF_NOWAIT`, and goes to a blocking thread only if the device is needed.

Names hash the cluster and the segment's key, whose set number is random. A counter would have done until a backup is
restored: epochs then recur, and a warm cache would have served another history's bytes under a good checksum.
