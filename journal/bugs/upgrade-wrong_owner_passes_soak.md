# A wrong owner passed the soak

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_wrong_owner_passes_soak.py` shows it.

**How it showed.** Once the table's owner was upgraded, all nodes gave doubled values. No hold was made.

**Cause.** Answers were remembered only in a window with no node on trial, and the judging node is always on trial itself.

**Fix.** An answer is also remembered while no node on trial owns a shard of its database. Owners are now read at the end of a window, so
that a new owner's answer is never filed as its predecessor's. Resumed rolls gain the same.

**Cost.** The judging node misses an owner that begins to answer wrongly more than six windows after it took over.

**Tests.** The script, with and without `--control`.

Keeping the first answer for good, as a roll does, was dropped before it was built. This judge runs for hours or days, and the first expiry
or deletion would give a hold `answers`, which only the operator can end. So six windows after a database's shards last moved, its answers
follow the present.
