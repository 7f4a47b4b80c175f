# Flight feed repeats names of tags

Script: `tests/bugs/strain/bug_flight_feed_repeats_names_of_tags.py`. Found by an independent tester of 0.8.0.

**How it shows.** The feed over Flight puts the names of a row's tags into every row of a batch and does not count them, so a few consumers pass `--memory`.

**Cause,** model-labelled and as of 0.8.0. crates/flight/src/feed.rs:39 ends a batch by the bytes of its fields and events alone, and a page is sized by its plain rows, which have IDs for names (crates/feed/src/page.rs:75). Tags and the table's name are in neither count.

**Fix.** A batch counts its tags and the names of its tables too. The largest now has 0.3 MB.

**Cost.** None.

**Tests.** The script.
