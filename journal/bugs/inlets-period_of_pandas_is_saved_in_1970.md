# Period of pandas is saved in 1970

Found by an independent tester of 0.9.0.

**How it showed.** A pandas frame whose `time` holds periods, as after `dt.to_period("h")`, is saved with success in January 1970, a second for each period.

**Cause.** crates/frame/src/plan.rs, `Plan::nanoseconds` and `kind_of`, look only at the storage type. Arrow marks the column as the extension `pandas.period` in the field's metadata, and stores a count of periods, which `Precision::Auto` takes for seconds.

**Fix.** A column of any Arrow extension is refused by name, unless it is stored as text. An integer time that spells a date is refused while its unit is guessed.

**Not chosen.** Holding every integer time to the years from 1990: line protocol takes small ones, and Flight has no way to name a unit.

**Cost.** `arrow.bool8` must be cast.

**Test.** `tests/bugs/inlets/bug_period_of_pandas_is_saved_in_1970.py`.
