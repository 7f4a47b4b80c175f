# After a crash, another release needs both peers

Script: `tests/bugs/store/bug_crash_and_another_release_needs_both_peers.py`. Found by an independent test of the store. It is open.

With one peer down, a process that is killed and started as the other release waits for that peer, and keys get 503. That is so from 0.8.0 to this build and back. Each of the two serves again after a crash of its own.

**Cause.** The memo in `crates/store/src/disk/memo.rs` has gained a field, and neither release reads the other's.
