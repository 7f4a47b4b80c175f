# A feed behind many erasures stalled its node

Found by an independent tester of the past. `tests/bugs/past/bug_feed_behind_many_erasures_stalls_its_node.py` shows it.

**How it showed.** Behind 90,000 final deletes, one consumer held other databases' writes for over 10 s.

**Cause.** Each row was compared with every later deletion of its table.

**Fix.** They are indexed by a tag, for the scrub too. Those without tags are still gone through, by their times alone.

**Tests.** The script, with and without `--control`.
