# A delete amid the raise was not final, as it was told

Found by an independent tester of the core. `tests/bugs/past/bug_delete_amid_the_raise_is_not_final_as_told.py` shows it.

**How it showed.** It answered `undo_until` null, and an undelete brought its rows back. No release had it.

**Cause.** Its node made no offer below level 90, and its entry came after the raise.

**Fix.** The node then makes the offer afterwards, and answers with it.

**Tests.** The script.
