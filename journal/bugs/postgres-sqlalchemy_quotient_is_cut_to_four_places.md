# SQLAlchemy's quotient was cut to four places

Script: `tests/bugs/postgres/bug_sqlalchemy_quotient_is_cut_to_four_places.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** A sum of 0.1 kWh was 0.

**Cause.** Arrow gives a quotient four more places than its dividend.

**Fix.** If an operand has places, it has at least 14, and is computed in 256 bits. That is slower, and its text is longer. Widening every quotient broke that of unsigned integers in subqueries.

**Tests.** The script.
