# An old roll's note ended a later hold

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_old_roll_note_ends_later_hold.py` shows it.

**How it showed.** After a roll back, the next roll ended a hold that the operator had given in between.

**Cause.** A new roll inherited `took_hold` from a stored roll that could never save its end.

**Fix.** A roll no longer borrows the operator's bit. See [the roll's hold](upgrade-hold_through_old_node_is_lost.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
