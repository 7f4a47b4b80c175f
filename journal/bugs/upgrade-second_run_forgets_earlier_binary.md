# A second run forgot the earlier binary

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_second_run_forgets_earlier_binary.py` shows it.

**How it showed.** A roll of an `up` cluster was killed and run again without `--resume`. A bad verdict then left the canary on the rejected
release.

**Cause.** A new roll noted what each process ran as its earlier binary.

**Fix.** The list in `DIR/earlier` says itself which processes a roll has restarted (`src/upgrade/binaries.rs`). They keep their note until
they are turned back or a roll passes, unless a level has since locked that binary out. The list is replaced by a rename. The roll also
reads the version of the installed binary, so the first run's canary is turned back with the others.

**Cost.** A list that 0.5.0 wrote has no such marks, so finish that release's roll with its own command.

**Tests.** The script, with and without `--control`.

The catalog's list of nodes on trial was not enough: nodes of 0.4.0 store none, and store processes are never in it.
