# A binary that was moved aside was not turned back to

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_moved_binary_is_not_turned_back_to.py` shows it.

**How it showed.** After `mv windlass windlass.old`, a bad verdict turned the canary back to the rejected release.

**Cause.** A running binary counted as replaced only if `/proc` called it deleted.

**Fix.** The running file is compared with the installed one, by device and inode. That also covers a link that is pointed elsewhere. A
script that runs the binary in its place always differs, and is told by the process's first argument. See [the earlier
binaries](upgrade-second_run_forgets_earlier_binary.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
