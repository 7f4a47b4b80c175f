# The epoch of a time was not the nearest float

Script: `tests/bugs/answers/bug_epoch_of_a_millisecond_is_not_the_nearest_float.py`. Found by an independent tester of the clients.

**How it showed.** A quarter of the times in milliseconds came out one too early.

**Cause.** DataFusion rounds the nanoseconds to a float before it divides them.

**Fix.** Seconds and their fraction are converted apart.
