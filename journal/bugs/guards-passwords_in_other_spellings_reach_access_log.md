# Passwords in other spellings reach access log

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a password reaches the access log if it has a backslash, as psycopg then quotes it, or is in dollar quotes or follows `PASSWORD` with no space.
- **Cause:** the log looked for passwords with a pattern. A wider one mended the script's spellings, but missed a statement after quotes or commas, and `CREATE OR REPLACE USER`.
- **Fix:** the engine's own tokenizer finds the statements of a text. If one is of a kind that sets up users or connections, nothing after its word `password` or `identified` is kept, here or in the log of slow queries. Such a text never runs, so no query hides behind it. A text of InfluxQL is noted only once it has parsed.
- **Cost:** the log's thread tokenizes each text that has one of those words.
- **Tests:** `tests/bugs/guards/bug_passwords_in_other_spellings_reach_access_log.py`, and those of `crates/sql/src/parse/passwords.rs`.
