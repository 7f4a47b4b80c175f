# The status says that the primary is silent while it copies

Found by an independent tester, a model, with [a script](../../tests/bugs/standby/bug_status_says_primary_is_silent_while_it_copies.py).

## How it showed

A standby that is catching up after a cut goes on saying that the primary "does not answer", with a growing lag, while it copies from that very node.

The link is cut while the primary takes 10 MB, and comes back with 2 Mbit/s. The status is read once 3 MB have crossed. In the control the link is never cut.

0.8.0 has it too.

## Cause

`follow` in crates/standby/src/mirror/follow.rs calls `tell` only when a round has ended, and one round copies the whole backlog.
