# A ring does not follow the history that was chosen

Script: `tests/bugs/store/bug_ring_never_follows_the_chosen_history.py`. Found by an independent test of the store. It is open.

After two histories, the ring that was away started without its rosters, as the runbook says. It said `catching up`, and its keys got 503, until it was restarted once more.

**Cause.** `keep_greeting` in `crates/store/src/peer/gossip.rs` ends for good for a process that the ring's own log calls retired. The ring then never hears most of the root group, which it needs to join.
