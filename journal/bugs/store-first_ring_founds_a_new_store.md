# The first ring founded a new store beside the second

Script: `tests/bugs/store/bug_first_ring_founds_a_new_store.py`. Found by an independent test of the store.

**How it showed.** The first three processes of a grown store started without their volumes while the others were silent. They answered 404 for stored keys, and took puts.

**Cause.** Their `--peers` named only themselves, so nothing told them from a new store.

**Fix.** While a store has rings that a process's `--peers` does not name, it keeps a file in `/var/tmp` and in `/dev/shm`. On an empty folder it then waits for a process that remembers it. One machine with the file is enough. [New machines have none](store-first_ring_on_new_machines_founds_a_new_store.md).

**Cost.** To found a new store with the very same flags, the operator must delete those files. The log and `/ready` name them.

**Tests.** The script, and `a_first_ring_without_its_disks_founds_a_store_only_once_its_reminders_are_deleted`.
