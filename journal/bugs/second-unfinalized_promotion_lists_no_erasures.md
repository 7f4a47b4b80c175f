# Unfinalized promotion lists no erasures

Found by an independent tester of the fixes.

**How it showed.** Until 0.9.1 is finalized, `promote` and `status` say nothing of the deletes that the promotion has made, which then destroy a client's only copy.

**Cause, as the tester read it.** `Catalog::reprieved` in crates/catalog/src/reprieve.rs finds deletions only by their `REPRIEVE` records, which `hide_rows` does not write below that level. `take_over` in src/standby/mod.rs now prints its warning only if that list has something.

**Fix.** `promote` and `status` also list the deletions of the promotion's entry that can still be undone.

**Cost.** One read of that entry for a status. At such a level, a lifted period under a rollup is still neither listed nor can it be taken back.

**Test.** `tests/bugs/second/bug_unfinalized_promotion_lists_no_erasures.py`.
