# A course bridged the points that a key or a condition left out

- **Found by** the independent tester of answers, by reading the refusals and respelling what they refuse. The same tester fixed them.
- **Cause:** a course runs from each point of its group to the next. Three checks kept users from removing points in between, and each knew only one spelling.

| How it showed | Cause | Now |
|---|---|---|
| Energy by a mode from an `ASOF JOIN`, a window or an aggregate: 120 and 50 kWh, of 120 | `classify` took any key that it could not follow for a device's | Such a key is a field, so it gets 400 with a range, buckets or steps |
| `increase(kwh) FILTER (WHERE date_part('hour', time) < 8)`: 55 for 24 | Only steps refused a filter on time | 400 for every call, also for a `CASE` without an `ELSE`, and for a column computed from the time |
| `duration_in` of a view that keeps only that state: 100% | The check looked one step down, for the same expression | `courses/picks.rs` follows the field down, and knows lists, flags and either order |
| `(RANGE AND id = 'a') OR (RANGE AND id = 'b')`: 110 for 120 | The condition stayed, and hid the points beside the range | 400 |

- **Not chosen:** answering them. A period for each call needs a calendar for each, and energy by mode needs a rule for a change between two points. `GROUP BY` the condition is exact already.
  Refusing every condition on a state's field was simpler, but `state <> 'Unknown'` is of use.
- **Cost:** those refusals. A model's name from an `ASOF JOIN` is refused as a key though it may never change; a plain join gives it.
- **Left:** a condition that keeps one state only because the data has no third, such as `state <> 'Stop'`, picks points, as the docs say.
- **Tests:** in `tests/bugs/sql`, `bug_course_grouped_by_joined_field.py`, `bug_course_filter_bridges_other_hours.py` and `bug_state_kept_by_other_spelling.py`;
  and `a_key_or_a_condition_that_would_be_bridged_is_refused` in `crates/sql`.
