# An expired token worked on a node whose clock was behind

Script: `tests/bugs/known/bug_expired_token_on_slow_clock.py`. Found by a test of the limits that the project's records named, before this round's fixes.

**How it showed.** A node 10 minutes behind answered and saved for a token that the others refused.

**Cause.** The expiry was compared with the node's own clock.

**Fix.** `Clock::for_tokens` gives the node's clock if that is within 5 s of the store's. Otherwise it gives the store's, unless the cluster's recorded time says that the store is the one that is wrong.

The middle of the three, by which rows expire, was the first idea and does not do. The recorded time lags by up to half a minute, so on a slow node the middle lags as much. The later of the two wall clocks would let one fast clock refuse good tokens with 401, on which Telegraf drops its batch.

**Cost.** A request with a token that expires waits for a new node's first reading of the store's clock. A clock that is wrong by under 5 s still moves the expiry by that much.

**Tests.** The script, and `one_wrong_clock_and_a_lagging_record_leave_the_exact_time_right` in `clock/src/sources.rs`.
