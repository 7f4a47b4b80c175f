# An instant beside a cast to `timestamptz` was refused

Script: `tests/bugs/postgres/bug_instant_beside_cast_to_timestamptz_is_refused.py`. Found by an independent tester of these fixes.

**How it showed.** asyncpg could not bind a time with a zone. 0.8.0 was right.

**Cause.** It was described by the engine's type, which has none.

**Fix.** Beside `now()` or that cast, it is described as `timestamptz`.

**Tests.** The script.
