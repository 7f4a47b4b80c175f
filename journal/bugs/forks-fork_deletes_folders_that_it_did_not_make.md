# Fork deletes folders that it did not make

Found by an independent tester of 0.9.0.

**How it showed.** `up --fork-of` silently deletes every folder `seed-*` in its `--dir`, and on a second try one named `store1`, even the source's running store.

**Cause.** `clear_unfinished` in src/up/fork.rs takes whatever has the name of a seed, or of a store process in the fork's own cluster.json, for the leftover of an interrupted run, and calls `remove_dir_all`. It runs at a fork's first start too, and does not ask whether the folder is locked. `run` in src/up/mod.rs refuses a `--dir` only if it has a cluster.json.

**Fix.** A fork begins only in a folder that has nothing but the command's own output, and notes that in `fork/begun`. Seeds lie under `fork/`. Leftovers are removed only where that note is, and a process's folder that has appeared since is refused.

**Cost.** A fork that 0.9.0 left unfinished must be deleted by hand.

**Test.** `tests/bugs/forks/bug_fork_deletes_folders_that_it_did_not_make.py`.
