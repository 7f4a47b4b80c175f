# A release whose `/metrics` failed passed the soak

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_release_without_metrics_passes_soak.py` shows it.

**How it showed.** Some 500 test requests got 500, no hold was made, and the level rose.

**Cause.** The judging node dropped every node whose counters it could not read, to spare those that it cannot reach.

**Fix.** It drops only nodes whose URL has never given it any answer. So one that answers with errors counts, and so does one that answered
before and now hangs. A window with no figure of a new node does not count towards the end of the hold `figures`.

**Cost.** A proxy that answers 5xx for a node's URL holds the level.

**Tests.** The script, with and without `--control`.

A judge that cannot read `/api/cluster` at its own URL still only logs that.
