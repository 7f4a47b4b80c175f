# Expired tokens worked after a suspend

Script: `tests/bugs/access/bug_token_time_after_suspend.py`. Found by independent test of this round's fixes to tokens. It came with cff6a77, and no release has it.

**How it showed.** For up to half a minute after a machine woke, an expired token got 200, and a new one was made with an expiry in the past.

**Cause.** Between readings, the store's time and the count go on by the monotonic clock, which stands during a suspend. Together they outvoted a wall clock that was right.

**Fix.** Each reading notes the wall clock. Once that has moved over 1 s more or less than the monotonic clock, making a token, or checking one that expires, waits for a new reading.
So do a write whose body comes later and the review of running queries. A check that cannot wait takes the later of the two times, so it lets no expired token in.

Always taking the later time would pass the script, but a node whose clock is fast would then refuse good tokens and make long ones again.

**Cost.** One reading after each step, which requests share. The wait for it [is bounded](access-unreadable_time_refuses_tokens.md). If a clock is wrongly set forward,
a request that is under way at that moment can get 401.

**Tests.** The script.
