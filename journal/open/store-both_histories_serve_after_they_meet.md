# Both histories serve after they have met

Script: `tests/bugs/store/bug_both_histories_serve_after_they_meet.py`. Found by an independent test of the store. It is open.

A first ring accepted a loss while the ring that two of its processes had been retired into was paused. After that woke, five of six processes were ready, and a conditional creation of one key won on each side. Under 0.8.0 only one side serves.

**Cause.** `crates/store/src/peer/forks.rs` counts rivals in each process alone. Nobody of the other history greets the two that were retired, and they are a majority.
