# SQLAlchemy over asyncpg saved ten places

Script: `tests/bugs/postgres/bug_sqlalchemy_over_asyncpg_saves_ten_places.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** 0.123456789012345678 was saved as 0.123456789.

**Cause.** The planner takes a bare `NUMERIC` for `DECIMAL(38, 10)`.

**Fix.** That cast keeps all places of a decimal or a constant. A column of floats or text still gets ten, since a type has one count of places, and more would overflow products that fit now.

**Tests.** The script.
