# A hexadecimal number was saved as its characters

Script: `tests/bugs/postgres/bug_hexadecimal_number_is_saved_as_its_characters.py`. Found by an independent tester of PostgreSQL's port.

**How it showed.** `0x31` became 1.

**Cause.** Every cell of `VALUES` was cast to text, which hid its type from the conversion.

**Fix.** Each cell that is no plain literal goes through the conversion by itself, with its own type. Bytes for a number, and a number for a
date, are refused.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
