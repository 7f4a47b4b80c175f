# A roll back ended a hold that was given during it

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_hold_during_roll_back_is_lost.py` shows it.

**How it showed.** The hold was acknowledged by a node of 0.5.0, was gone after the roll back, and the next upgrade raised the level.

**Cause.** A roll back gave up its named hold, so no stand-in was made, and it still cleared the bit at its end.

**Fix.** A roll no longer borrows the operator's bit. See [the roll's hold](upgrade-hold_through_old_node_is_lost.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
