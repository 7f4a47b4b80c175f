# Epoch of a millisecond is not the nearest float

Script: `tests/bugs/answers/bug_epoch_of_a_millisecond_is_not_the_nearest_float.py`. Found by an independent tester of clients.

**How it shows.** `extract(epoch FROM time)` is not the float nearest to the time, so many times in milliseconds come out one too early.

**Cause.** the nanoseconds are rounded to a float, in steps of 256, before they are divided.
