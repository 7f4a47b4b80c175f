# An undelete leaves a bucket wrong after an earlier `retain --now`

- **Found by** an independent tester of the core. 0.8.0 has it too.
- **It shows** when history is loaded after a final retention and a longer period, and then gets a rollup. A delete cuts a bucket, its raw rows expire, and the undelete gets 200 with 2 of 3 kWh in the rollup.
- **Cause.** `Undelete::as_of` leaves out the buckets before any final expiry, even one that is older than the rollup and the rows.
