# `rejoin` sent more than a small node takes

Script: `tests/bugs/standby/bug_rejoin_sends_more_than_small_node_takes.py`. Found by an independent tester of the standby.

**How it showed.** It failed with 413 at each run.

**Cause.** Its pieces had a fixed size.

**Fix.** A piece that gets 413 is halved between two lines. A single line that does is set aside.

**Tests.** The script, and `lines_are_never_cut_within_a_string` in `src/standby/rejoin.rs`.
