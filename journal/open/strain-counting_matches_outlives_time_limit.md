# Counting matches outlives time limit

Script: `tests/bugs/strain/bug_counting_matches_outlives_time_limit.py`. Found by an independent tester of 0.8.0.

**How it shows.** A short regular expression that is counted or replaced all along a text of 1 MB keeps its thread busy long after its query has been answered.

**Cause,** model-labelled and as of 0.8.0. Each search may read to the text's end before it settles on one letter, so finding all matches takes the square of the length. crates/sql/src/guard/patterns.rs:21 reckons parts times bytes, lets a pattern of up to 256 parts meet any text, and cannot stop within a row.

**Attempts.** None yet.
