# `last_value` of a boolean came from another tied row

Script: `tests/bugs/sql/bug_last_flag_from_other_row.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** A device was shown with another's flag.

**Cause.** Booleans have another accumulator, which keeps the last of a tie.

**Fix.** As in [tied_rows_mixed_by_two_spellings](sql-tied_rows_mixed_by_two_spellings.md).

**Tests.** The script.
