# A load never ended on a slow link

Script: `tests/bugs/clients/bug_write_never_ends_on_slow_link.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** At 100 kB a second, the first 4 MiB were cut off after 30 s and sent again for 15 minutes.

**Cause.** The time limit ignored the request's size, and every attempt was as large as the first.

**Fix.** The limit grows with the size, up to the 90 s more that a node gives a body. A longer limit alone only moves the failure to 46
kB a second, so a write that fails after 30 s or more also halves the load's requests, down to 64 KiB. They do not grow again. A full
chunk now waits 121 s for a node that hangs, and not 30 s.

**Tests.** The script, and `a_piece_ends_between_points` in `src/client/write/retry.rs`. The halving takes minutes, so it has no test
in CI; in one run of the script at 30 kB a second, the load ended whole after 361 s and 3 connections.
