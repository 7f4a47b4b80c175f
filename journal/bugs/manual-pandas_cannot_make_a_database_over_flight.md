# Pandas cannot make a database over flight

Found by an independent tester of 0.9.0.

**How it showed.** The manual's first example of a frame, pandas over Flight, fails if its database is new, though the two calls below it make the database.

**Cause.** pandas first asks for the tables, and `tables` in crates/flight/src/metadata.rs answers with a query, which fails for an unknown database.

**Fix.** A listing of one table's name is empty if the database is yet to be made.

**Cost.** None.

**Test.** `tests/bugs/manual/bug_pandas_cannot_make_a_database_over_flight.py`.
