# SQLAlchemy's quotient of integers is cut to four places

Script: `tests/bugs/postgres/bug_sqlalchemy_quotient_is_cut_to_four_places.py`. Found by a tester of clients and SQL, by comparing with PostgreSQL 15.

**How it showed.** `sum(joules / 3_600_000)` gave 0 for 0.1 kWh. 0.8.0 has it too.

**Cause.** SQLAlchemy casts the divisor to `NUMERIC`, and Arrow gives a decimal quotient only four more places than its dividend.
