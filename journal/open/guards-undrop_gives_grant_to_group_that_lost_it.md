# Undrop gives grant to group that lost it

Found by an independent tester of 0.9.0.

**How it showed.** `database undrop` hands a grant to a group that was removed and made anew, or narrowed, while the database was dropped.

**Cause, as the tester read it.** crates/catalog/src/draft/family.rs, `take_back_grants` and `return_grant`. A drop remembers each grant under its holder's hash, and an undrop gives it to whoever has that hash then. A token's hash is never used again and its grants cannot be set. A group's hash comes from its name (crates/catalog/src/group.rs, `hash_of`), so it outlives both `group remove` and `group set`.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_undrop_gives_grant_to_group_that_lost_it.py`.
