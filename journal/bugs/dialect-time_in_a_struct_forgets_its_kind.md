# A time in a struct forgot its kind

Found by reading, by the author of the fix for times in arrays.

**How it showed.** A shift that begins at `day + interval '6 hours'` began an hour late in Oslo once it was a selector's value. An instant from a struct was moved by `AT TIME ZONE`.

**Cause.** How a time came about is traced through the plan, and any member of a struct counted as a time in UTC.

**Fix.** Each member is followed by itself (`mend/members.rs`). Following the struct as a whole, as a list is, would have made a mixture of every selector of dates, whose `time` is in UTC.

**Cost.** A member that is a choice of a date and a time gets 400 beside a time in a zone, with the cast to write. The kinds are still traced, and are no part of the type.

**Test.** `tests/bugs/dialect/bug_time_in_a_struct_forgets_its_kind.py`.
