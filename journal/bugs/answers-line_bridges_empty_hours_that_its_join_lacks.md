# A line bridged empty hours that its join lacks

Script: `tests/bugs/answers/bug_line_bridges_empty_hours_that_its_join_lacks.py`. Found by an independent tester of the fixes to courses.

**How it showed.** `increase` over a join by `USING (hour)` counted the hours that the table lacks, if the device had no point in them.

**Cause.** Each point was checked for a period, and not the time between points.

**Fix.** A subquery lists the table's keys, and the bridge fails if a course crosses a period that is not among them (`courses/timetable.rs`). With further
keys, a period without a point must be there for each of their values.

**Cost.** One more read of the joined table for each input of the bridge, and a walk over each device's periods. Only the aggregate below such a bridge runs in
parts.

**Attempts.** Refusing every such join also refused a tariff that has every hour. As a further input of the bridge, the list would have been filtered by the
conditions on devices.
