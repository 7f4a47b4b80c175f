# Each device's last reading by `LATERAL (… LIMIT 1)` is refused, with a message that does not say why

Script: `tests/bugs/reports/bug_lateral_last_reading_is_refused.py`. Found by an independent test of 0.8.1. It loses nothing and gives no wrong answer.

**Cause,** with the files as in 0.8.1. only a scalar subquery of this form becomes a join, and `check_lateral` (crates/sql/src/mend/correlated.rs) lets this one pass.

No fix has been tried.
