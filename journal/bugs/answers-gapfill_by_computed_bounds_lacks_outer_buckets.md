# Gap filling by computed bounds lacked buckets near a change of clocks

- **Found by** a tester of 0.8.1.
- **Showed as** missing empty buckets at the ends of a range, when a zoned time plus a day was bounded by subqueries.
- **Cause.** Such a sum steps back where clocks change. The search for its least and greatest value ran only during planning, for constant bounds.
- **Fix.** `gapfill/rising.rs` runs the same search once the subqueries have their values. That covers sums of months too.
- **Cost.** One search for each batch of groups, in such queries only.
- **Tests.** The script of this name.
