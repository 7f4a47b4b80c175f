# Slow consumers of a large row pass memory

Script: `tests/bugs/strain/bug_slow_consumers_of_a_large_row_pass_memory.py`. Found by an independent tester of 0.8.0.

**How it shows.** Consumers of the feed that are slow to take one large row each hold copies of it that no share counts, so the node passes its `--memory`.

**Cause,** model-labelled and as of 0.8.0. crates/feed/src/page.rs:67 reserves memory for the rows that a page has, when it is asked for room for the next, and not at all once the page is full (line 69). So a page always takes one row of up to 8 MiB for nothing. crates/server/src/routes/feed.rs:43 then makes all of its JSON as one chunk, which is not counted either.

**Attempts.** None yet.
