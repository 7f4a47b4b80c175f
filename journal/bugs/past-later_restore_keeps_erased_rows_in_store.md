# A later restore kept erased rows in the store

- **Found by** an independent tester of the past.
- **It showed** as an erased name in a segment, 40 s after `delete --now` and a restore.
- **Cause.** The copy borrowed segments that had not been scrubbed yet.
- **Fix.** A restore rewrites those first. For a window after an erasure it so reads the root of each older segment, and does the rewriting that is still to be done. See
  [the design](../what-is-gone.md).
- **Test.** `past/later_restore_keeps_erased_rows_in_store`, and `a_restore_just_after_an_erasure_keeps_none_of_it_in_the_store`.
