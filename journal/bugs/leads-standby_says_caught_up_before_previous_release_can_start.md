# Standby says caught up before previous release can start

Found by an independent tester of 0.9.0.

**How it showed.** At a standby that says it has caught up with a lowering, a node of 0.8.1 exits, if the roll back begins at once.

**Cause.** a standby keeps its own checkpoint (crates/log/src/mirror.rs). `keep_tail_short` in crates/log/src/checkpoint/mod.rs writes it in the older form in the background, after the cut is shown and the lag has fallen. A clean stop does not wait for it.

**Fix.** After a lowering, a standby's lag goes on growing until its base has the older form, which follows its checkpoint. It waits five minutes at most.

**Cost.** The lag is a second or so too high just then.

**Test.** `tests/bugs/leads/bug_standby_says_caught_up_before_previous_release_can_start.py`.
