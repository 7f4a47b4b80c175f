# A long numeric overflowed beside a large one

Script: `tests/bugs/postgres/bug_long_numeric_overflows_beside_a_large_one.py`. Found by an independent tester of the clients.

**How it showed.** 400. 0.8.0 was right.

**Cause.** An unreleased fix kept all places of such a cast, and a meeting was widened only for an integer.

**Fix.** It is for a decimal too. Arithmetic on such a choice is rounded as that on the cast is.
