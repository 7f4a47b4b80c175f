# The last backup of a move fails on a full store

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_full_store_cannot_be_moved_from.py).

## How it showed

The last backup of a move away from a full store fails before it has copied anything, also with `--accept-loss`.

A move is prepared, the node takes more rows and stops, and the store has less than an eighth of `--min-free` left, which the script gets by raising that. In the control it has room.

0.8.0 takes the backup, since it writes nothing.

## Cause

`close_if_moved` in crates/backup/src/moving.rs runs before the copy, and passes on every error but a refusal of rights. The put of the landmark gets StorageFull.
