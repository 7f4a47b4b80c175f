# Lone load is told for ever to try again

Found by an independent tester of 0.9.0.

**How it showed.** An idle node tells a lone load again and again that it has "no memory free", and to send it again, if its batch is just under the size that gets 413.

**Cause.** crates/door/src/load/reader.rs. `Reader::new` gives decoding all of `share.all.limit()`. `step` then charges that same budget for the decoded bytes, the table of overwrites and the request's overhead, and takes its refusal for a passing lack of memory. No wait can help.

**Fix.** A load that needs more than the node's whole share for bodies gets 413.

**Cost.** None.

**Test.** `tests/bugs/leads/bug_lone_load_is_told_for_ever_to_try_again.py`.
