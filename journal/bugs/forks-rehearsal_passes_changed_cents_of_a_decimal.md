# Rehearsal passes changed cents of a decimal

Found by an independent tester of 0.9.0.

**How it showed.** A rehearsal says that nothing changes of a view whose `DECIMAL(20, 2)` amount changes by ten cents, since it takes exact decimals for floats.

**Cause.** `read` in src/upgrade/rehearse/answer.rs parses JSON numbers into `f64`, and `Floats::is_same` in rows.rs gives each of those a tolerance of 1e-9, though `Rows::columns` has the column's type. So any amount of over ten million hides its cents. The report does not mention the view at all.

**Fix.** The columns' types are asked first, by `arrow_typeof` where Parquet lacks one, and a decimal is kept as its digits. Two whole floats must be equal. NaN and the infinities are counted apart in each column that has a null.

**Cost.** One more query for an answer with such nulls. Decimals within a list or a struct are still compared to 17 digits.

**Test.** `tests/bugs/forks/bug_rehearsal_passes_changed_cents_of_a_decimal.py`.
