# Unfinalized promotion lists no erasures

Found by an independent tester of the fixes.

**How it showed.** Until 0.9.1 is finalized, `promote` and `status` say nothing of the deletes that the promotion has made, which then destroy a client's only copy.

**Cause, as the tester read it.** `Catalog::reprieved` in crates/catalog/src/reprieve.rs finds deletions only by their `REPRIEVE` records, which `hide_rows` does not write below that level. `take_over` in src/standby/mod.rs now prints its warning only if that list has something.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_unfinalized_promotion_lists_no_erasures.py`.
