# `upgrade status --json` hid holds

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_status_json_hides_holds.py` shows it.

**How it showed.** Asked at an old node, the JSON had no named holds and no roll, while the text had.

**Cause.** Only the text form turned to one of the newest nodes.

**Fix.** Both do.

**Cost.** None.

**Tests.** The script, with and without `--control`.
