# The latest time went by another condition

Script: `tests/bugs/answers/bug_latest_time_of_other_condition.py`. Found by an independent tester of SQL's answers.

**How it showed.** A subquery's condition was replaced by the outer query's.

**Cause.** Two scans were compared without the formulas that they name by place.

**Fix.** They are compared with those, and with their databases.

**Tests.** The script, and `crates/sql/tests/sql/rewrites.rs`.
