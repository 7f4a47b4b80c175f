# Insert of one value for two columns is refused

Found by an independent tester of clients.

**How it showed.** `INSERT INTO asset (id, starts, faults) SELECT id, 0, 0 …` gets 400 with "Projections require unique expression names".

**Cause.** DataFusion refuses two results of one name, although an `INSERT` that goes by places never reads the names.

**Fix.** Upon that refusal the items are named by their places, and the query is planned again (`statements/places.rs`). Naming them always could change what an `ORDER BY` means in a statement that works today.

**Cost.** One copy of the query's syntax tree, and a second planning for those that were refused.

**Test.** `tests/bugs/results/bug_insert_of_one_value_for_two_columns_is_refused.py`.
