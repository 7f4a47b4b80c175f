# A year became 360 days on its way through `max` or GROUP BY

Script: `tests/bugs/sql/bug_months_become_thirty_days.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** 1 February plus the greatest interval was 27 January.

**Cause.** The form made for comparing was also what was returned.

**Fix.** `mend/intervals.rs` packs an interval's length and its parts into one 256-bit number, picks among those, and unpacks the winner.
That serves aggregates, windows, `greatest` and `least` alike. A group goes by the length and returns one of its intervals.

At first this ran before gap filling. A probe led to the flaw: the key had become an aggregate, which is NULL in filled rows. It now runs
after.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
