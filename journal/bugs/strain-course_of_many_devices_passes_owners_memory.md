# Course of many devices passes owners memory

Script: `tests/bugs/strain/bug_course_of_many_devices_passes_owners_memory.py`. Found by an independent tester of 0.8.0.

**How it shows.** `increase` or `integral` of a group with very many devices, such as a whole site, takes the shard's owner past its memory.

**Cause,** model-labelled and as of 0.8.0. The owner keeps a piece for each series and aggregate until the scan's partial result is large (crates/segment/src/scan/mod.rs:270). But `States::grow` (crates/scan/src/groups.rs:472) counts only sets and sketches, so lists of pieces weigh nothing and are never passed on.

**Fix.** Merged pieces and stretches count, so the owner passes them on, and the query is charged for them. The script's query gets 400, with a peak of 176 MiB.

**Cost.** Partial results of courses are passed on sooner.

**Tests.** The script.
