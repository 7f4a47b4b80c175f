# An undelete misstated what it took back

Found by an independent tester of the past. `tests/bugs/past/bug_undelete_misstates_what_it_took_back.py` shows it.

**How it showed.** A delete that was repeated in the words of the answer took other rows.

**Cause.** The bounds were cut to whole seconds, and to 1970.

**Fix.** They are given to the nanosecond.

**Tests.** The script, with and without `--control`.
