# Restore before lowering costs the past since a delete by tag

Found by an independent tester of the operator's tools.

**How it showed.** A restore to before a `delete --has-tag --now` has the next lowering give up every database's undo history up to that restore, and not only up to the delete.

**Cause, as the tester read it.** The copy is given its source's later final deletes as deletes of its own (`Original::fill` in crates/catalog/src/past/copy.rs), which puts a new `AnyValueMark` on record. `tend_marks` in crates/past/src/any_value.rs then gives up the past of the whole cluster through the newest mark's retirement.

**Attempts.** None yet.

**Test.** `tests/bugs/levels/bug_restore_before_lowering_costs_the_past_since_a_delete_by_tag.py`.
