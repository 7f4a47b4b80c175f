# Going back after promotion shows rows of a tag

Found by an independent tester of 0.9.0.

**How it showed.** Rows that `delete --has-tag --now` has erased show again under 0.8.1, if a promotion made that delete and the cluster then goes back.

**Cause, as the tester read it.** `Draft::withdraw` in crates/catalog/src/draft/sites.rs writes the `DeleteRows` record itself, and leaves out `mark_any_value` of `write_delete`. So nothing holds the level up, and 0.8.1 takes the record for a deletion of nothing.

**Fix.** A promotion's deletes bear the mark that holds a lowering until they are carried out, as a client's do.

**Cost.** The lowering waits for that purge.

**Test.** `tests/bugs/second/bug_going_back_after_promotion_shows_rows_of_a_tag.py`.
