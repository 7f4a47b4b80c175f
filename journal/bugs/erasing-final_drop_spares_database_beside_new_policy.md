# A final drop spares a dropped database beside a new policy

Script: `tests/bugs/erasing/bug_final_drop_spares_database_beside_new_policy.py`. Found by the tester of the core.

An agent had made a policy of a dropped database anew. `database drop --now` answered `"undo_until": null`, and an undrop then brought the database back with
its rows.

Cause: crates/server/src/routes/configure/databases.rs, `remove`. A listed policy counts as the family being there, so only that is destroyed and nothing is
purged.

## Fix

It also destroys the dropped database if only policies are listed. The final drop of a listed database still spares a policy that was dropped earlier,
since that is how a name is cleared for an undrop.

## Tests

The script.
