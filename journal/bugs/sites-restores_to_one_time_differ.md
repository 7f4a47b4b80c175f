# Two restores to one time got different states

- **Found by** the tester of sites.
- **It showed** with a time up to a second ahead of the node's clock, which is allowed for skew.
- **Cause.** The first restore took the last cut so far, and another came before that time.
- **Fix.** Unless a later cut exists, a restore waits for its time and makes one. That costs one entry, and up to a second.
- **Test.** `sites/restores_to_one_time_differ`.
