# An untyped number misread unsigned fields and reals

Script: `tests/bugs/postgres/bug_untyped_number_misreads_unsigned_and_real.py`. Found by an independent tester of the clients.

**How it showed.** 7 over 2 was 3.5, and 0.1 missed its row.

**Cause.** The one was made a decimal, and the other a float of 64 bits.

**Fix.** A whole number that meets only integers is one. Beside a `real`, the engine reads the text.
