# Period of pandas is saved in 1970

Found by an independent tester of 0.9.0.

**How it showed.** A pandas frame whose `time` holds periods, as after `dt.to_period("h")`, is saved with success in January 1970, a second for each period.

**Cause, as the tester read it.** crates/frame/src/plan.rs, `Plan::nanoseconds` and `kind_of`, look only at the storage type. Arrow marks the column as the extension `pandas.period` in the field's metadata, and stores a count of periods, which `Precision::Auto` takes for seconds.

**Attempts.** None yet.

**Test.** `tests/bugs/inlets/bug_period_of_pandas_is_saved_in_1970.py`.
