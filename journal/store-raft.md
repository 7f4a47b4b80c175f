# A Raft of the store's own

## The problem

In the mix the store was a quarter of all CPU. By `perf`, a sixth of that was inside openraft, with no peak: its core, its state machine's worker, a replication task for each
follower, a heartbeat worker, and metrics published after every step, each with cold caches. It also fixed the threads. An entry woke a follower's event loop, then its disk
thread, then the loop again, and the leader's disk woke the leader's loop even when nothing could be done before the follower's reply.

The store used little of the library. Members never change in its log, and reads do not go through it. Around it had grown a way to stop and restart it when a seat passes, a
snapshot made only so that it would trim, a forged hand-over to get round its lease, and skipped messages that were answered in its name.

## Options

| Option | Saving, of the store's CPU for a put | Verdict |
|---|---|---|
| Keep openraft, and sync on the event loop | 11%, [measured](store-speed.md#a-slot-every-6-ms) | One hung disk stops every group |
| Prepare log files ahead | 2 to 3%: a sync of 237 µs becomes 205 if the file is allocated, and 179 if it is recycled. `RWF_DSYNC` gains nothing | It would hide a lost end of the log, and stale records would look like strays |
| io_uring | Not built | An append on ext4 goes to a kernel worker, which is the same wake-up |
| **Our own rules, with the same messages** | 27% | Chosen |

The rules are one file with no I/O, `group/log.rs`. The messages and files did not change, so no level was needed, and 0.3.0 and 0.4.0 can be in the same group.

- A leader sends a group's entries on a link that carries nothing else. The follower hands that link to the log's thread, which reads, syncs and answers. Heartbeats
  stay on the common links, where those of all groups share a wake-up.
- The leader looks at its own disk only when the follower has answered. It is mostly done by then, and wakes nobody.
- Elections have one rule for a leader that is silent, where there were openraft's lease and our way round it.

## Results

Both binaries ran at the same time on one 8-core virtual machine, but for the mix, where they ran in turn.

| | With openraft | Now |
|---|---|---|
| CPU for a put of 100 kB (`cargo bench -p windlass-store -- slots`), µs | 2,080 to 2,910 | 1,500 to 2,080 |
| Context switches for it | 16.3 | 12.9 |
| Idle, cores | 0.053 | 0.030 |
| The store under the mix, cores | 0.69 | 0.52 |
| Slowest put beside a paused leader (`-- pauses`), ms | 296 and 383 | 220 and 220 |
| The same after a kill (`-- failover`) | 476 and 489 | 58 and 136 |

Two bare syncs cost 0.47 ms on that machine, and take 6 of the 13 switches. What is left in the mix: syncs 27%, lookups 23%, the kernel's sockets and `epoll` for puts 22%.
A lookup is two wake-ups of 70 µs that do almost nothing else, and only a lease could remove one.

## Two choices, tried again

Both rivals are in `experiments/store-rivals`. The three gaps ran at the same time, for six rounds each.

| The third replica is fed | CPU for a put, µs | Syncs | p99, ms: median of the rounds |
|---|---|---|---|
| At once | 2,540 | 3.00 | 7.4 |
| Every 30 ms | 2,100 | 2.21 | 7.6 |
| Every 85 ms (kept) | 2,080 | 2.08 | 7.2 |

A slot that shares a log with a segment waits for one of its parts. With 40 MB a second of segments beside the slots (`-- beside`), 12 rounds each in turn:

| Parts of | Slots' p99, ms | Bulk puts, GB a second | CPU seconds a GB |
|---|---|---|---|
| 2 MiB (kept) | 7.0 (4.4 to 8.3) | 0.68 | 4.0 |
| 512 KiB | 4.9 (3.0 to 7.2) | 0.51 | 4.7 |

The mix puts an eighth of that in segments, of 0.6 MB on average, so smaller parts would gain it little and would cost every bulk load a quarter.

## Can it be trusted?

The existing tests passed at the first run: damage, full and hung disks, moves, and linearizability under 30 to 40 faults, alone and mixed at random with 0.3.0 and with 0.4.0.
`group/races.rs` runs three logs on a network that loses, repeats and reorders. It catches each of three rules when it is taken out: counting only entries of the leader's own
ballot, voting only for a log that is as long, and committing no further than what matched.

Rereading found two faults that no test showed. With followers on threads of their own, a replaced leader's entry could be checked against the roster before its successor's survey
and appended after it, so the sender is now checked again before the reply. And a candidate could wait a minute for the vote of a hung disk.

The history checker found a third, in two minutes. A leader was killed and came back within 0.1 s on an old disk, so it could not be elected. Its followers asked whether it was
only slow, got an answer, and took that for a heartbeat, for as long as requests kept them asking. Under openraft a timer of its own had ended that. The answer must now be that
of a leader.
