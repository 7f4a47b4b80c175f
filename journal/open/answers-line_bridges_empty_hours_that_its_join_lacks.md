# Line bridges empty hours that its join lacks

Script: `tests/bugs/answers/bug_line_bridges_empty_hours_that_its_join_lacks.py`. Found by an independent tester of the fixes to courses.

**How it shows.** `increase` over a join by `USING (hour)` counts the hours that the table lacks, if the device has no point in them.

**Cause.** crates/sql/src/courses/covered.rs checks that each point finds a period, and not the time between them.

**Attempts.** Refusing every such join closes it, but also refuses a tariff that has every hour. The check would have to run over the periods of the range.
