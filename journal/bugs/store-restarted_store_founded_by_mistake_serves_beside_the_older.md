# A store that was founded by mistake served beside the true one after a restart

Script: `tests/bugs/store/bug_restarted_store_founded_by_mistake_serves_beside_the_older.py`. Found by an independent test of 0.8.1.

**How it showed.** A grown store's first three processes started on new machines, founded a store, and were restarted. A get of an acknowledged key then had 404, although the other rings ran.

**Cause.** Only a process that began its run on an empty folder heeded the older rings' greetings.

**Fix.** [No store is founded without `--found`](store-first_ring_on_new_machines_founds_a_new_store.md#the-fix). One that an operator founds with the flag and then restarts is taken to be wanted. It costs nothing more.

**Test.** The script.
