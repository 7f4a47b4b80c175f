# Sound courses are refused

Script: `tests/bugs/answers/bug_sound_courses_are_refused.py`. Found by an independent tester of clients.

**How it shows.** `increase` gets 400 for a view that adds an offset after a meter's exchange, as `coalesce(CASE WHEN time >= … END, 0)`, though no time is left out.

**Cause.** The search for a `CASE` on time passes through `coalesce` (crates/sql/src/courses/picks.rs). `swaps_devices` (crates/sql/src/courses/branches.rs) compares the branches' conditions as texts.
