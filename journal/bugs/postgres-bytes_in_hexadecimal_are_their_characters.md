# Bytes in hexadecimal were their characters

Script: `tests/bugs/postgres/bug_bytes_in_hexadecimal_are_their_characters.py`. Found by an independent tester of PostgreSQL's port, as a lead.

**How it showed.** Two bytes came back as six.

**Cause.** The engine casts text to its own bytes.

**Fix.** The port reads that literal as hexadecimal.

**Tests.** The script.
