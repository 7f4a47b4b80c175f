# A roll that compared nothing ended the hold `answers`

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_idle_roll_ends_the_judges_holds.py` shows it.

**How it showed.** `upgrade roll --to` had no node left to restart, passed, and ended the hold on a release that answered wrongly.

**Cause.** Any roll that was saved as passed, or as a roll back, ended `figures` and `answers`.

**Fix.** A pass ends them only if the roll measured a node of the committed level (`was_compared`). A roll back ends them as it takes the
last newer nodes away, and no longer after its first. Nodes of 0.5.0 end them on any pass, so the command never saves an uncompared pass
beside these holds, and removes the roll instead.

**Cost.** A roll from a bad release to its successor leaves `answers` for the operator: equal answers prove nothing there. So does a judged
roll by the command of 0.5.0.

**Tests.** The script, with and without `--control`.
