# An outer time takes the kind of its namesake

Found by an independent tester.

**How it shows.** In a subquery, the outer row's `e.began AT TIME ZONE …` is off by the zone's offset if `e.began` is a `TIMESTAMPTZ` anywhere else in the statement, even inside a view. A `DELETE` then takes other rows. 0.9.0 does so only for a cast.

**Cause.** `Outer::of` in `sql/src/mend/local/origins.rs` gathers the kinds of all columns by their names, with no regard to scope.

**Way round.** Use an alias that no other part of the statement, and none of its views, has.

**Test.** `tests/bugs/dialect/bug_outer_time_takes_the_kind_of_its_namesake.py`.
