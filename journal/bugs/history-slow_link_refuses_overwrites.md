# Overwrites got 503 over a slow link

Script: `tests/bugs/history/bug_slow_link_refuses_overwrites.py`, which is also its test. Found by an independent test of the fixes to the
log and the write path. It was a regression, and was never released.

Through a node whose round trips took 0.3 s, an overwrite got 503 after 4 s, and each of its copies held the stream up for 250 ms. The writer's
patience was fixed, and a refused copy contested the next. The patience now grows, and a refused batch leaves no trace.
[The family](history-broken_link_refuses_overwrites.md) has the design and its cost.
