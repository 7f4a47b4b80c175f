# A merge lost a key that was deleted and put again

Script: `tests/bugs/store/bug_merge_loses_a_key_that_was_deleted_and_put_again.py`. Found by reading the fix that [dates puts in their order](store-merge_prefers_the_value_of_a_fast_clock.md).

**How it showed.** A fast clock dated a key, which then moved, was deleted and was put again. The root group and the move's source went back, and the first value replaced the last.

**Cause.** With the record of the move lost, only dates ordered the two values, and a delete leaves none.

**Fix.** [Store level 3](../store-level-3.md), at which objects have editions and groups have receipts. [A store that is not raised](store-merge_below_level_3_goes_by_dates.md) has a fix of its own.

**Cost.** 16 bytes for each object, on disk and in memory. One more read in each move.

**Tests.** The script; `bug_merge_prefers_a_fast_clock_after_a_directory_left_the_map.py`, which needs the editions; `bug_merge_brings_back_keys_that_were_deleted_after_two_moves.py`,
which needs the receipts; and a script in `state/races.rs`.
