# Sound courses were refused

Script: `tests/bugs/answers/bug_sound_courses_are_refused.py`. Found by an independent tester of the clients.

**How it showed.** 400. 0.8.0 was right.

**Cause.** The search for a `CASE` that can give NULL passed through `coalesce`, and lists of devices were compared as texts.

**Fix.** It stops at a constant default, and lists are sorted. The states that a regular expression lists are tried too.
