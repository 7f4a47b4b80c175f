# One exponent took an `INSERT` past its memory

Script: `tests/bugs/postgres/bug_one_exponent_takes_insert_past_memory.py`. Found by an independent tester of the clients.

**How it showed.** 400 for 9,000 rows. 0.8.0 saved them.

**Cause.** One cell that was no plain literal put a call around every cell of its column.

**Fix.** Only that cell gets one, and becomes text like the others.
