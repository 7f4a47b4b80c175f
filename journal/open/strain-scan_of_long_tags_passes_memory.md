# Scan of long tags passes memory

Script: `tests/bugs/strain/bug_scan_of_long_tags_passes_memory.py`. Found by an independent tester of 0.8.0.

**How it shows.** A query as small as `SELECT * FROM t LIMIT 1` takes as much memory as all the table's series keys together, if their tags are long.

**Cause,** model-labelled and as of 0.8.0. crates/segment/src/engine.rs:66 calls a set crowded by the number of its series, whatever their keys take. The indexes of all other sets are decoded whole (crates/segment/src/scan/plan/open.rs:162), and a round that has too many of them can end only at a time, which parts none of these.

**Attempts.** None yet.
