# A node of 0.8.0 offers an undo throughout a lowering

- **Found by** an independent tester of the core. With only 0.8.0, such a delete says that it is final.
- **It shows** if this release coordinates a lowering, and a node of 0.8.0 takes a delete during it. The answer offers a day, and the rows are lost when the lowering ends.
- **Cause.** Release 0.8.0 makes that offer while there is a horizon, which this coordinator keeps until the lowering's last step (`must_clear`).
- **Fix.** While any node runs 0.8.0, a lowering gives the past up first, as that release does.
- **Cost.** One that is then abandoned has lost the past. As in 0.8.0, the past stays for the lowering's first second or two, and while a restore or an undelete is finishing.
- **Test.** `tests/bugs/rolling/bug_older_node_offers_undo_throughout_a_lowering.py`.
