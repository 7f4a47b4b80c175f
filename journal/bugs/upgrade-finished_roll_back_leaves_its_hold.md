# A finished roll back left its hold

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_finished_roll_back_leaves_its_hold.py` shows it.

**How it showed.** A canary was taken back to 0.4.0. In the next upgrade the hold `roll` kept the level down, and a roll was shown as under
way.

**Cause.** A roll learned that it went back only when its first node returned. By then no node was left that could store anything.

**Fix.** The direction is known from `--to` or `--binary` at the start. Before a roll back stops the last node that can store rolls, it ends
its hold and removes its note. `upgrade resume roll` now also removes the note of a roll back. Without a named version the oldest nodes go
first, so that the direction shows while a new node is left.

**Cost.** A roll back to 0.4.0 or earlier leaves no record in `upgrade status`. A node of 0.5.0 cannot remove the note of a roll back,
though it ends the hold.

**Tests.** The script, with and without `--control`.

## The trap

Saving a roll back as such from the start would end its hold while every member was still new, and the soak may have run out long before.
The steward would then raise the level in the second before the first restart. So the roll is stored with its hold until a member of the
committed level is back. A lone node has no such moment, so there nothing is stored and no hold is ended.
