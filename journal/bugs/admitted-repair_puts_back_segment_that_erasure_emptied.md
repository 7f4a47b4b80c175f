# A repair put back a segment that an erasure had emptied

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_repair_puts_back_segment_that_erasure_emptied.py` shows it.

**How it showed.** Under an old manifest the erased rows showed again, with no consent asked.

**Cause.** The backup's copy was put back whole unless a rewrite was found, and an emptied segment has none.

**Fix.** A copy with deleted rows is taken only without them, and with `--accept-loss`. A first attempt only refused the whole copy: the script held,
but `--accept-loss` then salvaged all its tables.

**Cost.** None.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/lost_past.rs`.
