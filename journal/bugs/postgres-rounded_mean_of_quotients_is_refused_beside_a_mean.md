# Rounded mean of quotients is refused beside a mean

Script: `tests/bugs/postgres/bug_rounded_mean_of_quotients_is_refused_beside_a_mean.py`. Found by an independent tester of queries.

**How it showed.** `round(avg(price / qty) * sum(qty), 2) - avg(price)` on decimal columns is refused. 0.8.0 answers it.

**Cause.** A mean of quotients has 256 bits, and its product all 76 digits. DataFusion finds no common type for that and a decimal with more places.

**Fix.** A quotient of a decimal has only the digits that it can need, so its mean stays in 128 bits. Where it does not, a sum or difference is computed as longer ones are.
