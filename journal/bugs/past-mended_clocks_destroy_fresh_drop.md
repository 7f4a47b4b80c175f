# Mended clocks destroyed a fresh drop

Found by an independent tester of the past. `tests/bugs/past/bug_mended_clocks_destroy_fresh_drop.py` shows it.

**How it showed.** A drop that was made while all clocks were a year behind became final seconds after they were mended.

**Cause.** Its deadline came from the clocks that were in doubt.

**Fix.** It counts from the time of cuts at the earliest, which believes no jump back at once.

**Tests.** The script, with and without `--control`.
