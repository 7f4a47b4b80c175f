# Namesakes used up the deletions in force

Found by an independent tester of the past. `tests/bugs/past/bug_namesakes_use_up_deletions_in_force.py` shows it.

**How it showed.** With 300 dropped namesakes, the 67th final delete got 503.

**Cause.** Each repeat counted towards the database's 20,000.

**Fix.** Live tables no longer count those of dropped ones. Repeats with short tags may bring a database to 320,000, which is 1,000 deletes for 319 namesakes.
A bound stays, since each checkpoint's root carries them until they are retired.

**Tests.** The script, with and without `--control`.
