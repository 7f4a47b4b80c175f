# SQLAlchemy over asyncpg saved 32 bits

Script: `tests/bugs/postgres/bug_sqlalchemy_over_asyncpg_saves_32_bits.py`. Found by an independent tester of PostgreSQL's port.

**How it showed.** 123456789.25 was saved with 7 digits.

**Cause.** That dialect writes `$1::FLOAT`, which DataFusion gives 32 bits.

**Fix.** `FLOAT` without a size, or with one over 24, is `DOUBLE`, as in PostgreSQL.

**Tests.** The script, and `crates/sql/tests/sql/values.rs`.
