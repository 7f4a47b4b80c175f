# An interrupted restore blocks an undrop

Script: `tests/bugs/load/bug_interrupted_restore_blocks_undrop.py`. Found by the tester of the core.

A database was dropped, and the client of a restore under its name left. Each undrop then got 400, "that is a restore which has not finished", until the window
of the drop had ended.

Cause: A restore begins as a dropped database of its name (crates/catalog/src/draft/copies.rs, `begin_copy`), which stays for an hour if the request ends before
its graft. An undrop takes the last drop of the name (crates/server/src/routes/configure/undo.rs, `undrop`), which is that one, and is refused with "that is a
restore which has not finished", under `--as` too.
