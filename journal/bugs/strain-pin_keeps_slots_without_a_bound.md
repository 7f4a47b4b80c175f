# A backup's pin kept slots without a bound

Admitted by the author of [pins](../pins.md).

**How it showed.** A backup that was slow, but went on renewing its pin, stopped all trimming for as long as it ran. Rows that overwrite others could so fill the store with next to nothing in segments.

**Cause.** The bound of 16 GiB counted only replaced segments.

**Fix.** While a backup's pin stands, a stream's writer counts its slots since the last trim towards the same bound of its node, and ends the pin past it. The backup then fails, and can be run again.

Counting only the slots that are flushed was tried first, and missed those of a new shard: its flushes are not reported until its manifest is on record, which the pin prevents.

**Cost.** A backup whose last look lasts through 16 GiB of writes to one node now fails. A writer of 0.8.0 does not count.

**Tests.** `a_backups_pin_ends_once_it_keeps_too_many_bytes_of_slots` in `crates/shard/tests/shard/pins.rs`.
