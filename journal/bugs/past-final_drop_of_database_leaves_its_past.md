# The final drop of a database left its past

- **Found by** an independent tester of the past.
- **It showed** as its rows in a reel, for up to half an hour.
- **Cause.** Only the janitor's whole pass deleted them.
- **Fix.** It cleans the folder of a database that has gone, and those of its lenders, at doubling intervals.
- **Test.** `past/final_drop_of_database_leaves_its_past`.
