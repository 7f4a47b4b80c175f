# Courses misread some ranges and keys

- **Found by** an independent tester of historian arithmetic, before any release had it.
- **How it showed, and why:**
  - A state under `time::date = X`, or under ranges joined by `OR`, ended at its last point: such conditions gave the range no end. The first is now refused, and the second bounded.
  - `BETWEEN … OR BETWEEN …`, `<=` and `time::time` let excluded hours count, since no grid was found for them.
  - A bound from a subquery that gave NULL was skipped by `greatest`.
  - Grouped by a field, each value took the whole range. That is now refused.
  - A range in `ON`, on the other side of a join, or under `DISTINCT` or a left join was not seen.
  - An integer division failed on a row long before the range, and `AT TIME ZONE` was refused in a key.
  - Two devices in one group got one's figure in a range without points, and periods from a join came out short. Both are now refused.
  - `latest` took another table's column `field` for its own.
- **Fix:** in `crates/sql/src/courses`, `general/ends.rs` and `general/mod.rs`. The points beside a range are now fetched for each series, not for each group.
- **Tests:** in `tests/bugs/sql`: `state_by_calendar_day_ends_at_last_point`, `increase_bridges_excluded_times`, `null_bound_opens_course`, `quiet_range_hides_two_devices`,
  `other_tables_field_multiplies_latest`, `course_by_field_takes_whole_range`, `course_by_local_day_refused`, `course_fails_on_row_outside_range` and `course_misses_range_through_join`.
