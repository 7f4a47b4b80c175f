# An idle merge that a test took for the work of a delete

`a_delete_of_a_device_that_never_was_reads_no_segment_in_a_volume` began to fail when the coordinator started to read the log's tail after a lapse.
With that read switched off it passed, but the read only shifts the seeded random numbers.

The test lets a shard settle for 1,200 s, deletes a device that has no rows, and asserts that the segments stay as they are. The same run with no
delete at all merged the two newest segments after about 1,255 s. That is the idle merge: renewal wakes the compactor at a random time up to 900 s after a
takeover, which starts its 600 s of idleness again. So the test passed only where that draw was short.

It now settles for 1,600 s, which is past the latest time for that merge. Its assertions, workload and seed are the same.
