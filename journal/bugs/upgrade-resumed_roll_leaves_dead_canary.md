# A resumed roll left its dead canary down

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_resumed_roll_leaves_dead_canary.py` shows it.

**How it showed.** The resumed roll advised to forget the node, and never ran `--undo-exec`.

**Cause.** A node that was down when the command began counted as untouched, although the stored roll had been restarting it.

**Fix.** Such a node that does not come up is a bad verdict, as it is without an interruption.

**Cost.** If the node was down before the first command too, and that was killed while starting it, the release is blamed for it.

**Tests.** The script, with and without `--control`.
