# View that old nodes cannot read is stored

- **Found by** an independent tester of 0.9.0.
- **How it showed:** before finalizing, a new node stored a view with a new feature of SQL, which then got 400 at every old node and after going back.
- **Cause:** a view is stored as text, whatever that needs, and only the node that takes it plans it.
- **Fix:** `newer_feature_of` in crates/sql/src/parse/levels.rs gives a text the level of its newest feature. A view is refused below that level, and a lowering below it names the view.
- **What is on the list:** one form, a `LATERAL` subquery with a condition and a limit. 0.8.1 has the same DataFusion and no fewer functions, and a view cannot read the new system tables. Of 32 forms of `LATERAL` and its kin that were put to 0.8.1 and 0.9.0, only that one differed.
- **Cost:** such a subquery is also refused if it names nothing outside, though 0.8.1 answers that. A query that an older release refuses by a bug which has since been fixed is not on the list, and no list of those exists.
- **Tests:** `tests/bugs/levels/bug_view_that_old_nodes_cannot_read_is_stored.py`, and `bug_lowering_keeps_a_view_that_it_cannot_answer.py` beside it.
