# A copy's new field shows the figures of another field

- **Found by** an independent tester of the past and the feed. 0.8.0 does not have it.
- **It shows** after a restore that took a cut bucket from the source's present. The next field or tag that the copy gets has the values of one that the source got after the restored time.
- **Cause.** `take_from_the_present` copies every column of the present bucket. The copy's schema ends at the cut's `next_column`, so it gives those IDs out again.
