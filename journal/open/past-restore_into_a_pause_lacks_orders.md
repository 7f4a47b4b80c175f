# A restore to a time at which the coordinator was paused lacks the undelete, or has the deleted rows, of an order that was answered 3 s before

- **Found by** an independent tester of the fixes to the past. It shows always, also in 0.8.0.
- **It shows** so: A delete or an undelete is answered, and the node is paused for 4 s. A restore to 3 s into that succeeds with the state from before the order. So it is with a drop, an undrop and a rename.
- **Cause.** Only a writer with rows notes a late cut, and `check_for_late_cut` looks only for rows. `lull_after` in crates/cuts/src/search.rs passes over the lull's entries if the same coordinator made the next cut.
