# A first ring with a wrong folder founds a new store

Script: `tests/bugs/store/bug_first_ring_with_a_wrong_dir_founds_a_new_store.py`. Found by an independent test of the store. It is open.

The first three processes of a grown store started on their own machines with a wrong `--dir`, before the others. They founded a new store, which gave 404 for an acknowledged key and took a put. 0.8.0 does the same.

**Cause.** The name of the file in `crates/store/src/peer/reminder.rs` depends on `--dir`.
