# Insert from another database is not known as a copy

Found by an independent tester of 0.9.0.

**How it showed.** Rows that `INSERT … SELECT` has moved to another database are lost at a promoted standby, which destroys the source although it lacks the copy.

**Cause, as the tester read it.** crates/statements/src/lib.rs:218 calls `note_copy` with the database that the statement *writes*, and not with those that it has read. The deed names that one too. So `may_have_moved` is false for the source, and `make_room` in crates/standby/src/mirror/room.rs deletes its segments.

**Fix.** A statement that writes rows notes each other table that it has read, in any database.

**Cost.** One entry after such a statement, unless the note is there already.

**Test.** `tests/bugs/second/bug_insert_from_another_database_is_not_known_as_a_copy.py`.
