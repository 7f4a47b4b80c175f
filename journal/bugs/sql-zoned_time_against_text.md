# Text beside a zoned bound was read as local time

Script: `tests/bugs/sql/bug_zoned_time_against_text.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** `time BETWEEN '…T12:00:00' AND tz(now(), 'Asia/Tokyo')` counted 21 rows for 12.

**Cause.** Coercion gives all operands of BETWEEN and IN one type. `lag` casts its default inside DataFusion.

**Fix.** `times::text_in_utc` casts the text first if the tested time has no zone. A default of `lag` or `lead` that a cast would change
takes the path of computed defaults, which also keeps the fraction of `lag(n, 1, 0.5)`.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
