# Spares of the newest slots

## The problem

A [landmark](landmarks.md) names a stream's last slot every 0.75 s. If the writer crashed before that and the store lost the slot, nothing knew that it had settled.
The cure may add no sync to the path of a write.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Put the landmark before the acknowledgement | A second put in the wait of every write |
| Put a landmark beside each slot | Twice the puts, and it cannot tell a lost slot from one that never landed |
| Note the slot's number in the node's folder | The cheapest. But the note must follow the put, so a write waits for the disk too. It only turns a silent loss into a loud one, and `verify` cannot see it while the node is down |
| Keep the slot's bytes in the node's folder | Chosen. The copy runs beside the put, and the rows come back |

A spare may be of a slot that never settled. Putting it is then the writer's own put arriving late, which the protocol allows at any time. So nothing has to follow the put.
Nine are enough: eight can be in flight, and the last says that all before those had settled.

They are deleted as soon as a landmark names them, so no erased row stays. They are put back only while `last-entry` shows that the bucket has not been restored.

## Cost

A thread of its own makes the copy, and a slot waits for it for 20 ms at most from the start of its put. The same five system calls, timed from Python on ext4 on a busy machine, in three runs of 300:

| Slot | Median, µs | 99th percentile, µs |
|---|---|---|
| 4 KiB | 13 | 34 to 79 |
| 64 KiB | 20 to 22 | 65 to 93 |
| 512 KiB | 130 to 143 | 301 to 391 |
| 4 MiB | 1,096 to 1,264 | 2,305 to 2,821 |

That is about 0.3 ms of one core for each MiB of slots, or 3% of a core for 100 MiB a second. It was not measured on a whole cluster under load.

## What is left

A peer may seal the stream over the lost slot before its writer is back. A spare may not outlast a reboot, and a node without a folder keeps none.

## A spare has a false date

`past/restore_lacks_slot_that_was_put_back` failed once spares were in. A dead writer's last slot is dated by the store, and a spare gets the time of the restart. A restore to a time in the outage then took the
dead writer for living, and gave 1 of 3 rows. It needs no lost slot: a put that was in flight at the crash is put back too.

A landmark now names the first spare of each stream that was put back, and such a slot counts as undated, so that restore gets 409. It is put before the slot. A note in the catalog would have come only
after the node had joined, by when a peer may have sealed the stream and dated the slot. The cost is one get at each seal, beside no request. The spare's own date would spare the refusal, but it is by one node's clock.
