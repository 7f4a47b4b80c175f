# A token made on a fast clock outlived its time

Script: `tests/bugs/access/bug_token_made_on_fast_clock.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** A token for 3 s, made through a node 10 minutes ahead, worked on the others 10 s later.

**Cause.** The expiry was that node's clock plus the seconds.

**Fix.** It is made by the time by which it is checked: see [known-expired_token_on_slow_clock](known-expired_token_on_slow_clock.md).

**Cost.** None beyond that.

**Tests.** The script.
