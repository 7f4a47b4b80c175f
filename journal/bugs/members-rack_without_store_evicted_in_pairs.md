# A rack without the store was evicted two nodes at a time

Script: `tests/bugs/members/bug_rack_without_store_evicted_in_pairs.py`. Found by an independent test of membership on 10 to 40 nodes, before this round's fixes.

**How it showed.** With 6 neighbours of 16 cut from the store, no write was saved for 77 s.

**Cause.** Only a member's two watchers timed it, and those in the same rack could not. The first healthy node began from nothing on each
next pair.

**Fix.** A watcher looks past members that have lost the store, until it has two that have not, so it times the whole rack at once. It
evicts all that are due in one entry, and waits for none of the rack to coordinate that. The script's writes resume after 28 s. It costs a
probe of each such member in each round while the fault lasts.

**Tests.** The script, and `a_rack_without_the_store_is_evicted_together` in `crates/node/tests/membership/failures.rs`.

**A wrong guess.** The new test first allowed 30 s, and failed. An idle node misses the store only when it next asks for something, so the
rack's 24 s began up to 11 s after the cut. The test now allows 40 s, where pairs take over 72.
