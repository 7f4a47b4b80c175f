# The second of two volumes that were put back in turn exited

Script: `tests/bugs/store/bug_second_disk_that_is_put_back_exits.py`. Found by an independent test of the operator's tools.

**How it showed.** It exited at every start, until its rosters were deleted. Nothing was lost.

**Cause.** Once the first volume was back, the process that still ran on an empty folder took the slot, and its own disk counted as replaced.

**Fix.** A replaced disk joins anew if it has had no say since it started, every neighbour's greetings reach it at its successor's address, the seats are the same, and another replica of each group has its history. [An earlier attempt](store-returning_disk_undoes_puts.md) asked the roster whether a loss had been accepted, and lost puts. This one compares the logs, and only on a disk of store level 3, from which on every loss begins an era. Waiting out of service would have left the operator the same work as exiting.

**Cost.** A replaced disk that cannot join exits up to 5 s later. Below level 3 it always exits.

**Tests.** The script, and the earlier attempt's four.
