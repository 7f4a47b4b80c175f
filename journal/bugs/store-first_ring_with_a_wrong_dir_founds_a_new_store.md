# A first ring with a wrong folder founded a new store

Script: `tests/bugs/store/bug_first_ring_with_a_wrong_dir_founds_a_new_store.py`. Found by an independent tester of the bundled store.

**How it showed.** The first three processes of a grown store started with a wrong `--dir`, before the others. They gave 404 for an acknowledged key, and took a put.

**Cause.** The file by which a machine remembers the growth was named after `--dir`.

**Fix.** A second file is named after `--peers`, `--index`, the access key and the network namespace, and is a link to the true folder's roster. It counts only while that exists. Merely leaving `--dir` out of the name would have held up every later store at those addresses, long after the grown one was deleted.

**Cost.** A new store with the addresses and key of a grown one whose folders are still on the machine waits until the files that `/ready` names are deleted. A wrong `--dir` together with a volume that is not mounted is like [a new machine](store-first_ring_on_new_machines_founds_a_new_store.md).

**Tests.** The script.
