# Lowering eats the past while it waits for an unwritten copy

Found by an independent tester of the operator's tools.

**How it showed.** If a restored copy that nobody has written to has a final delete by tag, a lowering stalls, and gives up minute after minute of later undo history.

**Cause.** A whole pass (`Janitor::pass` in crates/past/src/janitor.rs) cleans only the databases that have a folder under past/. Such a copy has none, so `forget_finals` is not called for it until its next scrub, up to half an hour later. `give_up::further` takes the record that is left for a sign that a reel is in the way, and moves the horizon on after every pass.

**Fix.** A delete by any value no longer waits to go off the record. Beside a seam, a whole pass cleans every database with final deletes, and `further` moves the horizon only for a reel that it has seen, or a delete that is in force there.

**Cost.** None.

**Test.** `tests/bugs/levels/bug_lowering_eats_the_past_while_it_waits_for_an_unwritten_copy.py`.
