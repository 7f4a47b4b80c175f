# SQLAlchemy's quotient was cut to four places

Script: `tests/bugs/postgres/bug_sqlalchemy_quotient_is_cut_to_four_places.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** A sum of 0.1 kWh was 0.

**Cause.** Arrow gives a quotient four more places than its dividend.

**Fix.** An integer over a decimal with places is rounded to ten, by way of 256 bits. A decimal dividend took [another fix](answers-quotient_of_decimal_is_cut_to_four_places.md).

**Attempts.** 14 places for every quotient overflowed products, and results of 256 bits found no common type with others. A float would round 1.005 down.

**Tests.** The script.
