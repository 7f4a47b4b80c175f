# A final drop by pattern spares a dropped field

Script: `tests/bugs/erasing/bug_final_drop_by_pattern_spares_dropped_field.py`. Found by the tester of the core.

The final drop of `pii_*` answered `"undo_until": null`. `pii_name`, which had been dropped before it, then came back with its values.

Cause: crates/server/src/routes/configure/columns.rs, `remove`. It purges dropped fields only if no listed field fits the pattern.

## Fix

The same commit destroys each dropped field that fits, unless a listed one has its name.

## Tests

The script.
