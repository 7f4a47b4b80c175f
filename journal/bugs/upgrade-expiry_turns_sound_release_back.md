# Expiry had a sound release turned back

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_expiry_turns_sound_release_back.py` shows it.

**How it showed.** The rows that the roll asked about passed their retention, and the changed answer was blamed on their new owner.

**Cause.** Any change that added no rows counted.

**Fix.** A changed answer is passed over if the table's retention has come within a minute of the question's span.

**Cost.** For such a table, a wrong owner is not seen.

**Tests.** The script, with and without `--control`.

Excusing every loss of a table's oldest rows would need no look-up, but an owner that cannot read its segments looks just like that.
