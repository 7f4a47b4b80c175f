# A raised decimal was a cent short

Script: `tests/bugs/postgres/bug_raised_decimal_is_a_cent_short.py`. Found by an independent tester of the clients.

**How it showed.** 0.10 times 1.15 was saved as 0.11.

**Cause.** The product was computed in floats.

**Fix.** Arithmetic of a decimal and short constants is exact, and only its result becomes a float. So no query's type changes.

**Cost.** Each such result passes through 256 bits and its text.
