# A course over two devices jumps between them

Script: `tests/bugs/answers/bug_course_of_two_devices_jumps_between_them.py`. Found by an independent tester of queries.

**Cause.** A group's points are taken as one course, whatever their series. Only two at one time are refused.

**Why the proposed fix is wrong.** It was to refuse series that overlap in time. But one device's series overlap too, if it has a tag that changes back and forth, such as a port or a quality.
`tests/clients/test_historian.py` has such a device, `moved`, and demands its answer under `GROUP BY id`. Rename the script's tags from `site, id` to `id, port`, and its lines
are one device that changes its port at each point. The stored rows and the query are then the same but for names, and the right answers differ. No rule on the rows can give both.

**Not tried.** Refusing a group whose points change series at most steps would catch the script, but not two meters that report at different rates, and would refuse a tag that flaps.
It needs each point's series on both routes, which `courses/pieces.rs` does not have. An exact fix needs the table to say which tags name a device.

**Way round.** Group by the tags that name a device, and sum in an outer query.
