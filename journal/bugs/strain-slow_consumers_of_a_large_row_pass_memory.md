# Slow consumers of a large row pass memory

Script: `tests/bugs/strain/bug_slow_consumers_of_a_large_row_pass_memory.py`. Found by an independent tester of 0.8.0.

**How it shows.** Consumers of the feed that are slow to take one large row each hold copies of it that no share counts, so the node passes its `--memory`.

**Cause,** model-labelled and as of 0.8.0. crates/feed/src/page.rs:67 reserves memory for the rows that a page has, when it is asked for room for the next, and not at all once the page is full (line 69). So a page always takes one row of up to 8 MiB for nothing. crates/server/src/routes/feed.rs:43 then makes all of its JSON as one chunk, which is not counted either.

**Fix.** A row, or an entry's events, that take 64 KiB with their text reserve that before they enter a page. Names and escapes count. If the share for pages is spent, a second one of
the same size holds at least three, however large. A page that finds no room ends before the row. An empty one waits its turn for 4 s, and then gets 503, so no row is skipped.
Over HTTP the reservation lasts until the text is sent. The script's peak is 159 MiB.

One share for both was dropped on paper: a few slow consumers of ordinary pages would have stopped every large row.

**Cost.** Three stalled consumers of very large rows can keep others from large rows at that node. The names of each row are added up, if its table has over 256 bytes of them.

**Tests.** The script, in which eight consumers must now also get the whole row.
