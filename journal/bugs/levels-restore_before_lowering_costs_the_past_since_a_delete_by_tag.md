# Restore before lowering costs the past since a delete by tag

Found by an independent tester of the operator's tools.

**How it showed.** A restore to before a `delete --has-tag --now` has the next lowering give up every database's undo history up to that restore, and not only up to the delete.

**Cause.** The copy is given its source's later final deletes as deletes of its own (`Original::fill` in crates/catalog/src/past/copy.rs), which puts a new `AnyValueMark` on record. `tend_marks` in crates/past/src/any_value.rs then gives up the past of the whole cluster through the newest mark's retirement.

**Fix.** `last_ordered` reads the log for the retirement of the last such delete that a client ordered, and the past is given up only through that. A copy has no state from before the raise, and 0.8.1 reaches no later one.

**Cost.** One read of the entries since the horizon. The lowering still waits for the undoable deletes from before the copy's was retired, and a restore of the copy to a time before that needs the higher level.

**Test.** `tests/bugs/levels/bug_restore_before_lowering_costs_the_past_since_a_delete_by_tag.py`.
