# The runbook gave up a segment that its owner had

Found by an independent test of the operator's tools, during this round. `tests/bugs/backup/bug_runbook_gives_up_rotten_segment_that_owner_has.py`
shows it.

**How it showed.** A segment rotted in the bucket while its owner answered from its cache. The runbook's flush did not mend it, and the repair gave it
up.

**Cause.** A flush looked only for keys that the listing lacked.

**Fix.** `POST /api/node/flush` also starts a pass that compares each wholly cached segment with the store's copy, opens volumes, and writes again
what differs. The runbook waits for its log line. The flush of a drain does not start one.

**Cost.** That request has the node read its cached segments from the store, one at a time and in the background.

**Tests.** The script, with and without `--control`.

**Rejected.** Having `repair` ask the owners needs an object that every node polls, and a guess of how long to wait. Comparing versions from a listing
misses rot in place.
