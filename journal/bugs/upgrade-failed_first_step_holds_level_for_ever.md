# A roll that failed at once held the level for ever

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_failed_first_step_holds_level_for_ever.py` shows it.

**How it showed.** The second roll passed, and the level stayed on a hold that nobody had given.

**Cause.** The first roll set the bit, and no node of 0.4.0 could store whose it was.

**Fix.** A roll no longer borrows the operator's bit. See [the roll's hold](upgrade-hold_through_old_node_is_lost.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
