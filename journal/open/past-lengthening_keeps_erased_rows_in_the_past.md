# A lengthening keeps erased rows in the past

Script: `tests/bugs/past/bug_lengthening_keeps_erased_rows_in_the_past.py`. Found by the tester of the core.

A table was given a day with `--now`, and then `forever`. An erased name stayed legible in a reel and a segment. Without the lengthening it left the store
within seconds.

Cause: After the lengthening only an expiry says that the rows are gone. The scrub's engine replaces all deletions, expiries among them, with the final deletes
(crates/shard/src/past/scrub.rs, `scrubber`), and a reel is judged by the present period (crates/cuts/src/erased.rs, `takes`).
