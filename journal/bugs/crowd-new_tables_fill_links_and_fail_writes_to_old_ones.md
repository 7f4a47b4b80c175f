# New tables fill links and fail writes to old ones

Found by an independent tester of 0.9.0.

**How it showed.** While many tables are made, one-line writes to other databases, which need no new schema, get 503 and 504.

**Cause, as the tester read it.** `Replica::announce` in crates/log/src/push.rs sends each large entry to 16 members at once, in tasks that nothing counts or waits for. The coordinator goes on to the next entry as soon as its put has landed, so it takes in schema faster than its link can spread it. Members that lag fetch the same entries again from the relays, which are the homes. Their slots, scans and probes then wait behind catalog entries. The false verdicts of bug_new_tables_get_sound_nodes_sidelined_as_lossy.py add moves to that. From reading; what is seen is the bytes on each link.

**Fix.** [A share of the links](../one-credit.md#new-schema): a large entry has a narrower tree, the next waits for its pushes, and relays do not hand it out while those are on their way.

**Attempts.** The first two alone failed 88 of 601 writes. The relays then sent more than the coordinator, since each of a member's overlapping reads of the tail got its own copy.

**Cost.** Tables in bulk are made at half of what the links and the members can take. A member that misses a large entry's push reads it from the store.

**Test.** `tests/bugs/crowd/bug_new_tables_fill_links_and_fail_writes_to_old_ones.py`.
