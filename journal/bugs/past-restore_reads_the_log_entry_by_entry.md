# A restore read the log entry by entry

- **Found by** the release check (`faults`, seed 462861076). Three restores to a time at which all clocks had been behind got no answer in 30 s, just as a backup began.
- **It was first taken** for a hang in the wait for a late cut's note. On a copy of that store the same restore got its 409 after 5 s, and never came to that wait.
- **Cause.** `Past::entry` read on to the end of a stretch of 128 entries, one after the other, and `dates::check` calls it for each step of a bisection.
- **Fix.** It reads that entry, and looks for its pack. The script's refusal takes 800 reads for 2,460, and most of those left are made 16 at a time.
- **Cost.** None.
- **Test.** `tests/bugs/past/bug_restore_reads_the_log_entry_by_entry.py`.
