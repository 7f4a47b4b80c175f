# A ring that is put back has its keys deleted

Script: `tests/bugs/store/bug_ring_that_is_put_back_has_its_keys_deleted.py`. Found by an independent test of the store. It is open.

A second ring accepted a loss on empty folders, and its directories left the map. Its three volumes were then put back without their rosters. The store deleted all their keys, which had no other copy. Under 0.8.0 they read back.

**Cause.** `crates/store/src/balance/forgotten.rs` takes the keys of a directory that has left the map for deleted, though it may have left because its group had lost them.
