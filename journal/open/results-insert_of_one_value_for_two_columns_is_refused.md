# Insert of one value for two columns is refused

Found by an independent tester of clients.

**How it showed.** `INSERT INTO asset (id, starts, faults) SELECT id, 0, 0 …` gets 400 with "Projections require unique expression names".

**Cause, as the tester read it.** crates/statements plans the query as it stands, and DataFusion refuses two results of one name. `UPDATE` names its values by their places.

**Attempts.** None yet.

**Test.** `tests/bugs/results/bug_insert_of_one_value_for_two_columns_is_refused.py`.
