# A restore to a time at which the coordinator was paused lacks the undelete, or has the deleted rows, of an order that was answered 3 s before

- **Found by** an independent tester of the fixes to the past. It shows always, also in 0.8.0.
- **It shows** so: A delete or an undelete is answered, and the node is paused for 4 s. A restore to 3 s into that succeeds with the state from before the order. So it is with a drop, an undrop and a rename.
- **Cause.** Only a writer with rows notes a late cut, and `check_for_late_cut` looks only for rows. `lull_after` in crates/cuts/src/search.rs passes over the lull's entries if the same coordinator made the next cut.
- **Fix.** The log shows which entries had waited over a second for their cut. If those changed the database, the restore gets the same 409 as for rows. To restore to the last of them was weighed, but
  one that was held up on its way would bring writes from well after the time.
- **Cost.** In an outage of the store, an order that was still on its way counts too.
- **Test.** `tests/bugs/past/bug_restore_into_a_pause_lacks_orders.py`.
