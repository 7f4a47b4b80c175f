# A restore into a cut from the store lacks the last 0.1 s before it

The release check's `faults` failed on a7a2e98b, with seed 462861076, for four restores to times within `store-unreachable`. Each was a true state, but lacked
writes that had been acknowledged up to 0.12 s before the fault began. No cut could have been stored for them. Nothing else was wrong in that run.

It looks like [the case of a stopped store](../restores-timed-in-outages.md), for which the checker has an allowance that this fault does not set. That is from reading.
Either the allowance must cover it, or such a restore must be refused, as [one into a writer's pause](../bugs/past-restore_lacks_writes_of_paused_writer.md) has been since. Neither has been tried, and it has no script.
