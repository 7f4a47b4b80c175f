# A rejoin applies a repeated rename twice

Found by an independent tester, a model, with [a script](../../tests/bugs/standby/bug_rejoin_applies_repeated_renames_twice.py).

## How it showed

`rejoin` drops a stranded point unsaid, and puts another field's value in its place, if the primary has renamed a field to a name that the row has too.

The cut-off primary renames `temp` to `oil`, and saves `oil=80,temp=20`, the latter from a new sensor. The standby is promoted, and the operator repeats the rename there. `rejoin` reports the row as merged, with nothing unplaced, and the primary shows `oil=20`. In the control the rename is not repeated.

0.8.0 has it too.

## Cause

The old site's feed names a field as it was called when the row was written. `Pending::rename_field` in crates/standby/src/stranded/pending.rs renames it in every row, also in those from after the same rename, and `extend` replaces a point that already has the new name.
