# A rejoin never merges over a slow link

Found by an independent tester, a model, with [a script](../../tests/bugs/standby/bug_rejoin_never_merges_over_slow_link.py).

## How it showed

Over a link of 1 Mbit/s, `rejoin` merges none of 15 MB of stranded rows, and asks to be run again, which sends the same request.

The cut-off primary takes 15 MB, and the standby is promoted. The link carries that in two minutes. In the control it takes 1 MB.

0.8.0 has it too.

## Cause

src/standby/rejoin.rs sends up to 16 MiB at once, and a node waits 90 s for a body. `merge` halves a piece only after 413, and not after a time-out as `windlass write` does.
