# A member's report changed its form without a level

Found by reading the changes since 0.9.0 for messages and formats, and by two independent testers in their first minutes. No release had it.

**Cause.** The stolen time was added in the middle of the steward's survey while 0.9.0 was still unreleased. A new steward would have read an old node's slot time as stolen time, and taken one
with slots of 250 ms for starved. An old steward would have read every new node's slots as taking no time. The request for a worker's capacity was gated on level 104, at which 0.9.0 does not know it.

**Fix.** The report is 0.9.0's again. From level 110 the steward sends another request, whose answer has the stolen time and the queue first. The capacity needs that level too.

**Cost.** Until an upgrade is finalized, the steward knows neither, as in 0.9.0.

**Test.** `a_report_is_pinned_and_may_grow` in `crates/cluster/src/survey.rs` has 0.9.0's bytes again. They had been changed with the code, so the pin noticed nothing.
