# Write of many lines is answered late

- **Found by** an independent tester of 0.9.0.
- **How it showed:** while the store is away, a write of 1.2 million lines is answered 10 s after its body arrived, where 5 are promised.
- **Cause:** its deadline was put off at the start, by a second for each 200,000 newlines. The time was then spent on waiting.
- **Fix:** that is now only the most that it can get. A write gives up as long after its last *headway* as any other does after its arrival. Headway is a line that is parsed or judged
  for the first time, or a slice of rows that is saved. Blank lines are passed at once, and so earn nothing.
- **Not chosen:** counting only the time in which the write computes. Its slices are saved one after another, so on a slow store a large body would always have got 504, however often it was sent.
- **Cost:** a large write no longer rides out an outage that a small one does not. One that is still being worked on can be answered after more than 5 s, as before.
- **Tests:** `tests/bugs/path/bug_write_of_many_lines_is_answered_late.py`, and the test in `crates/ingest/src/progress.rs`.
