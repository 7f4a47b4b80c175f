# A creation with a retention destroyed rows that a loader had just saved

Script: `tests/bugs/erasing/bug_create_with_retention_races_write.py`. Found by an independent test of erasing and retention, before this round's
fixes.

**How it showed.** In about 34 of 40 races both the write and the creation succeeded, and the row was gone for good.

**Cause.** The name was checked, created and given a final period in three steps. A period names its database by an ID, which does not exist before
the creation.

**Fix.** A change may name the database 0, meaning what the change before it in the intent has just created (`creation.rs`). If that created nothing,
the intent gets 409. Guessing the next ID was rejected, since another creation could take it. A new change would have needed a level. A coordinator of
0.5.0 refuses the database 0 and with it the whole intent, and the sender then takes the old steps, with the old race.

That leaves the other order. A line that has asked for columns is never refused for its age, so it would be saved into a table that the creation had
made meanwhile, and expire at once. That waiver no longer holds for a database or table that is newer than the request and has a period of its own.
The line gets 400. The cost is that in this race a refused line may leave its columns behind.

The first version took any new database or table that has a period for one that was created with it. Seed 213 of the simulation showed a write that
made the database itself, met a period set just afterwards, and got 400 with its columns left behind. Each node now notes in memory what was given its
period in the entry that created it, and only that ends the waiver.

**Tests.** The script, and `the_period_of_a_creation_never_reaches_what_was_there` in `crates/catalog/tests/catalog/families.rs`.
