# `rejoin` left out rows under a drop that had been taken back

Script: `tests/bugs/sites/bug_rejoin_drops_rows_under_undone_drop.py`. Found before any release, by an independent tester and by reading the code.

The new primary deleted rows, or dropped a table or a field, and took that back. Stranded rows under it were then neither merged nor listed as
unplaced: the merge threw them away at the first event, and passed over the second.

A stranded point now carries the erasures that cover it, and an undo takes one off. That costs 24 bytes for each point in hand.
`tests/cluster/sites.rs` has all three kinds, beside a delete and a drop that stand.
