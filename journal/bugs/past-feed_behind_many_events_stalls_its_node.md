# A feed behind many events stalled its node

Found by an independent tester of the past. `tests/bugs/past/bug_feed_behind_many_events_stalls_its_node.py` shows it.

**How it showed.** Other databases' writes waited for 10 s, and the node was evicted.

**Cause.** For each event it went through all later ones to find its table's names, and never yielded.

**Fix.** The events that change names are indexed by table, and the loop yields.

**Tests.** The script, with and without `--control`.
