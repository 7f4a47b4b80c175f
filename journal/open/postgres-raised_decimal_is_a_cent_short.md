# Raised decimal is a cent short

Script: `tests/bugs/postgres/bug_raised_decimal_is_a_cent_short.py`. Found by an independent tester of clients.

**How it shows.** `UPDATE tariff SET price = price * 1.15` on a `DECIMAL(10, 2)` saves some prices a cent short, such as 0.11 for 0.10, also with a bound decimal.

**Cause.** Such a number is a float, so the product is one (crates/sql/src/mend/decimals.rs, `meet`): 0.10 * 1.15 is 0.11499999999999999. That is then rounded by its shown digits (crates/assets/src/convert.rs). The manual says that such a number is a float, but not this.
