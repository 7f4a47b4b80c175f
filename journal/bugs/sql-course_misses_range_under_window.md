# A range under a window, a `LIMIT` or a shifted time was not seen

- **Found by** the author of [the fix for joins](sql-courses_misread_ranges_and_keys.md). Release 0.6.0 has it too. The fixer found the siblings by reading.
- **How it showed:** `increase` gave 50 for an hour in which the counter rose by 60, since the stretches at the hour's ends were missing.
- **Cause:** a course takes the points beside a range by lifting the range out of the plan. At a step that it could not look through, `Opener::open` took it that there was no range.
- **Fix:** it now follows the time below every such step, and the query is refused by name if a range or a period lies there (`courses/hidden.rs`).

| Where the range was | Now |
|---|---|
| Under a window, a `LIMIT`, `DISTINCT ON`, a full join or an aggregate by buckets; on a time that is then moved; on one optional side of a join; differing in a union | 400 |
| Buckets from a join, `IN` or `EXISTS`, such as those of `generate_series` | 400, like other periods from a join |
| Under an aggregate by the time itself; alike on both sides of an outer join; on a column that a subquery computed from the time | Lifted, and right |

- **Not chosen:** lifting a range from under a window or a `LIMIT` would change the subquery's own rows. Moving the bounds of a shifted time is wrong for months and local days.
- **Cost:** those refusals. `ORDER BY time DESC LIMIT 10` with no range beneath it still works.
- **Tests:** `tests/bugs/sql/bug_course_misses_range_under_window.py`, and `a_range_that_cannot_be_lifted_is_refused` in `crates/sql`.
