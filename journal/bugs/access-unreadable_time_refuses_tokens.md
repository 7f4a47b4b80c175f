# An unreadable record of the time stopped tokens

Script: `tests/bugs/access/bug_unreadable_time_refuses_tokens.py`. Found by independent test of this round's fixes to tokens. It came with c7b6d6d, and no release has it.

**How it showed.** With `cluster/time` damaged on MinIO's disk, a restarted node gave 503 to every token with an expiry, and made no new one.

**Cause.** Tokens waited for a first reading of the clock, which begins with a get of that object.

**Fix.** They wait for 2 s at most, counted from when the first of them needs a reading. Until there is one they go by the latest time that the node knows, which is its own
clock if it has never heard the store's.

**Cost.** A node whose clock is wrong, and which also can read the catalog but not the time, judges tokens by that clock, as 0.5.0 always did. The record is still not repaired.

**Tests.** The script.
