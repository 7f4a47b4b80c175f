# Rejoin destroys table whose copy it leaves behind

Found by an independent tester of 0.9.0.

**How it showed.** A plain `rejoin` destroys a table that the promotion had kept for its copy's sake, and wipes that copy too, so the rows are at neither site.

**Cause, as the tester read it.** `run` in src/standby/rejoin.rs calls `end_reprieves` whenever it has merged, since "the primary now has any copy". But tables without time are only listed, as are the rows of a database that the old site has dropped or restored. Nothing asks whether all was handed over.

**Fix.** `rejoin` destroys what the promotion has hidden only if it has merged all that the old site had. Otherwise it lists that, and leaves it to the operator. Tables without time that have changed are written to files.

**Cost.** More is left for the operator to settle.

**Test.** `tests/bugs/second/bug_rejoin_destroys_table_whose_copy_it_leaves_behind.py`.
