# A course over two devices jumps between them

Script: `tests/bugs/answers/bug_course_of_two_devices_jumps_between_them.py`. Found by an independent tester of queries.

**Cause.** A group's points are taken as one course, whatever their series. Only two at one time are refused.

**Why the proposed fix is wrong.** It was to refuse series that overlap in time. But one device's series overlap too, if it has a tag that changes back and forth, such as a port or a quality.
`tests/clients/test_historian.py` has such a device, `moved`, and demands its answer under `GROUP BY id`. Rename the script's tags from `site, id` to `id, port`, and its lines
are one device that changes its port at each point. The stored rows and the query are then the same but for names, and the right answers differ. No rule on the rows can give both.

**Attempts.** Two rules were built for scans that are pushed down, in [`experiments/overlapping-series`](../../experiments/overlapping-series/README.md).

| Refuse a group if | The script | `test_historian.py` |
|---|---|---|
| Nothing, as today | Both queries are wrong | 5 pass |
| Two of its series overlap in time | Holds | 2 fail: `moved` is refused |
| They overlap, and the later begins over a tenth outside all that the earlier rose through. Only for `increase` | `integral` stays wrong | The same 2 fail, on `increase` of a set point and of a power |

The second would also pass two meters whose readings are within a tenth of each other. An exact fix needs the table to say which tags name a device.

**Way round.** Group by the tags that name a device, and sum in an outer query.
