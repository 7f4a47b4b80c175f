# Write of many lines is answered late

Found by an independent tester of 0.9.0.

**How it showed.** While the store is away, a write of 1.2 million lines is answered 10 s after its body arrived, where 5 are promised.

**Cause, as the tester read it.** crates/ingest/src/receiver.rs, `write_in_time`, puts the deadline off by a second for each 200,000 lines, whether or not judging them takes that long. The time is then spent on waiting for the writer or the catalog. No page of the manual mentions it.

**Attempts.** None yet.

**Test.** `tests/bugs/path/bug_write_of_many_lines_is_answered_late.py`.
