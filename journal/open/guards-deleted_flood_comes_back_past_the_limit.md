# Deleted flood comes back past the limit

Found by an independent tester of the fixes.

**How it showed.** A flood of series that was deleted comes back whole, past a limit of a fifth of its size, if its sender is still running.

**Cause, as the tester read it.** crates/limits/src/series/ledger.rs, `judge`, lets in all that the book has, also if that is of an earlier edition. That is safe only while the book is within the limit. 0.9.0 has it too.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_deleted_flood_comes_back_past_the_limit.py`.
