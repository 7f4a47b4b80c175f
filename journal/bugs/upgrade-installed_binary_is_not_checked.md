# A binary that was installed in place was not checked

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_installed_binary_is_not_checked.py` shows it.

**How it showed.** A node was stopped for a release that the level kept out.

**Cause.** Levels were read only from `--binary`.

**Fix.** Each binary that a process is to run is asked for its version first: a node's against the cluster's level, and a store process's
against the store's. Turning back skips this, since the rejected binary may be gone.

**Cost.** None.

**Tests.** The script, with and without `--control`.
