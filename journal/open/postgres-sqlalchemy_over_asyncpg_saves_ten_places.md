# SQLAlchemy over asyncpg saves ten places of a decimal

Script: `tests/bugs/postgres/bug_sqlalchemy_over_asyncpg_saves_ten_places.py`. Found by a tester of clients and SQL, by trying siblings of a fixed bug.

**How it showed.** An `INSERT` through a reflected table rounded values for a `DECIMAL(38, 18)` to ten places. 0.8.0 has it too.

**Cause.** The catalog shows the column as a bare `numeric`, and the planner takes a cast to that for `DECIMAL(38, 10)`.
