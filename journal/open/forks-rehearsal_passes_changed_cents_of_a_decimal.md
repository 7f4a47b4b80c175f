# Rehearsal passes changed cents of a decimal

Found by an independent tester of 0.9.0.

**How it showed.** A rehearsal says that nothing changes of a view whose `DECIMAL(20, 2)` amount changes by ten cents, since it takes exact decimals for floats.

**Cause, as the tester read it.** `read` in src/upgrade/rehearse/answer.rs parses JSON numbers into `f64`, and `Floats::is_same` in rows.rs gives each of those a tolerance of 1e-9, though `Rows::columns` has the column's type. So any amount of over ten million hides its cents. The report does not mention the view at all.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_rehearsal_passes_changed_cents_of_a_decimal.py`.
