# Duration in follows devices that its condition excludes

Found by an independent tester of 0.9.0.

**How it showed.** If one condition names both a device and its states, the readings of all other devices end that device's states: 1,000 s of running become 100.

**Cause.** A term of the state and a tag was lifted whole, so the tag's test went with it.

**Fix.** One rule, in `courses/leaving.rs`, for `WHERE`, `ON` and `FILTER`: a reading ends a state if a condition that names the state leaves it out. What the term implies of the other columns stays on the rows' way.

**Attempts.** Nothing is implied by one comparison that mixes both, such as `id || state = …`. Other devices' readings then reach the group, which is refused if they overlap.

**Cost.** None.

**Test.** `tests/bugs/dialect/bug_duration_in_follows_devices_that_its_condition_excludes.py`. `tests/clients/test_meanings.py` has its siblings.
