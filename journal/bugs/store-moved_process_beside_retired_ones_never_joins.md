# A moved process beside retired ones never joined

Script: `tests/bugs/store/bug_moved_process_beside_retired_ones_never_joins.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** It reached no other process.

**Cause.** It forgot the stored addresses of the other rings, though only it had moved.

**Fix.** It forgets them only if every address in its `--peers` is new.

**Cost.** None.

**Tests.** The script.
