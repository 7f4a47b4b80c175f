# A hold given during a roll did not bind 0.4.0

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_stand_in_hold_is_lost_in_rollback.py` shows it.

**How it showed.** After a roll only the named stand-in was left. Nodes that went back to 0.4.0 ignored it, and locked 0.3.0 out.

**Cause.** A pass cleared the bit although the stand-in showed that the operator wanted it.

**Fix.** A roll no longer borrows the operator's bit. See [the roll's hold](upgrade-hold_through_old_node_is_lost.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
