# Passwords in other spellings reach access log

Found by an independent tester of 0.9.0.

**How it showed.** A password reaches the access log if it has a backslash, as psycopg then quotes it, or is in dollar quotes or follows `PASSWORD` with no space.

**Cause, as the tester read it.** crates/door/src/access_log/entry.rs, `SECRETS`, is a pattern for `PASSWORD`, white space and a single quote, and at most 128 characters.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_passwords_in_other_spellings_reach_access_log.py`.
