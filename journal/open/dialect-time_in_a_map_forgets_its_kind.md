# A time in a map forgets its kind

Found by an independent tester.

**How it shows.** After `map` or `arrays_zip`, an instant is moved by `AT TIME ZONE`, and what is made of a date is read in UTC.

**Cause.** `sql/src/mend/members.rs` follows neither.

**Way round.** Cast the value to `timestamptz`, or put it in its zone, after taking it out.

**Test.** `tests/bugs/dialect/bug_time_in_a_map_forgets_its_kind.py`.
