# Duration in follows devices that its condition excludes

Found by an independent tester of 0.9.0.

**How it showed.** If one condition names both a device and its states, the readings of all other devices end that device's states: 1,000 s of running become 100.

**Cause, as the tester read it.** crates/sql/src/courses/kept.rs, `goes_by_state`, lifts any term that is made of the state and of tags (`is_of_state_and_device`) off the rows' way. The tag's test goes with it, so every device's points reach the aggregate, as points that are not in the state. They end the states of the selected device, or make groups of their own. If they share a time with its points, or the tag is a key, the query gets 400 instead.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_duration_in_follows_devices_that_its_condition_excludes.py`.
