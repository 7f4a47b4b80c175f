# Requests that nobody polled could block their lane for good

Suspected twice: by the builder of admission, when a node on separate machines stored nothing for two minutes, and by the checker of promises, when scans, restores and packing hung together on idle nodes.

**Cause.** A request keeps its place among a lane's 16 while its caller does not poll it, as in a buffered stream whose reader has paused. If that reader then waits for the same lane, nothing moves again. That this caused either stall is not shown.

**Fix.** A request that is polled says so twice a second. A lane in which none has for 2 s gets new places, and the node logs that.

**Cost.** One more timer for a request that waits. A blocked lane still loses 2 to 4 s.

**Test.** `a_reader_is_not_blocked_by_its_own_paused_reads` and `slow_requests_keep_their_places`, in `crates/blob/src/s3/lane.rs`.
