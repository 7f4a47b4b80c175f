# Series pass their limit after a cold start

Found by an independent tester of 0.9.0.

**How it showed.** While a database at its limit of series is counted after a cold start, new series are saved, and their next rows then get 400.

**Cause, as the tester read it.** crates/limits/src/series/keeping.rs, `judge`, answers `None` after `AWAITED_FOR`. crates/limits/src/series/mod.rs, `admit_series`, takes that for a yes, and nothing notes those series. So the book lacks them too, and refuses them until the census after.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_series_pass_their_limit_after_a_cold_start.py`.
