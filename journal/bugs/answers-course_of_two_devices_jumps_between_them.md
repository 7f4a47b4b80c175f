# A course over two devices jumps between them

Script: `tests/bugs/answers/bug_course_of_two_devices_jumps_between_them.py`. Found by an independent tester of queries.

**Cause.** A group's points were taken as one course, whatever their series. Only two at one time were refused.

**Fix.** A group whose series overlap in time gets 400, also through a view, a join or a union (`courses/series.rs`). The tags are handed up from the table, and two more aggregates find the first and the last point of each series. One device whose tag changes back and forth says so by a `DISTINCT` or a `GROUP BY` that leaves the tag out. Both earlier releases answer that.

**Attempts.** No rule on the rows tells two meters from one that changes its port, so both are refused. [Two rules](../../experiments/overlapping-series/README.md) for scans that are pushed down missed joins, and meters that report in different buckets. One that went by the values left `integral` wrong.

**Cost.** Unless the keys or conditions name every tag, there are two more scans, each like that of `latest`. For a value that owners cannot follow, they read the range's rows. The spelling for a changing tag reads the device's rows of all time, and a rollup cannot take it. A stored view of such a device must be changed.

**Test.** `tests/bugs/answers/bug_course_of_two_devices_jumps_between_them.py`. `tests/clients/test_meanings.py` has its siblings.
