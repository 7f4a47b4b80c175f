# A restore into an abandoned lowering lacks the rows of a writer of 0.8.0

- **Found by** an independent tester of the core. A cluster that runs only 0.8.0 refuses that restore.
- **It shows** if this release coordinates the lowering, a node of 0.8.0 writes the database's stream, and no other entry follows the write soon. The restore gets 200.
- **Cause.** That writer asks for no cut during a lowering, while the coordinator keeps the past. `lull_after` refuses only a lull that holds a `DESCENT` record.
- **Fix.** While any node runs 0.8.0, a lowering gives the past up first, as that release does.
- **Cost.** One that is then abandoned has lost the past. As in 0.8.0, the past stays for the lowering's first second or two, and while a restore or an undelete is finishing.
- **Test.** `tests/bugs/rolling/bug_restore_into_lowering_lacks_rows_of_older_writer.py`.
