# Dropped namesakes used up the final deletes

Found by an independent tester of the past. `tests/bugs/past/bug_dropped_namesakes_use_up_final_deletes.py` shows it.

**How it showed.** With 999 dropped tables of one name, 100 deletes exhausted the limit of the whole database.

**Cause.** Each namesake got a record of its own, and each record counted.

**Fix.** All namesakes share one record, in which each takes about two bytes. Those records have a bound of their own, which other tables' deletes never meet.

**Cost.** Each is still a deletion in force until it is retired, so a burst of them gets 503 for a while.

**Tests.** The script, with and without `--control`.
