# In a roll, an undropped policy was no longer the default

Script: `tests/bugs/upgrade/bug_undropped_default_lost_in_a_roll.py`. Found by an independent test of the fixes to names, drops and erasing.

**How it showed.** Under a coordinator of 0.4.0 or 0.5.0, a drop and undrop of the default policy through a new node left `autogen` the default.
Queries showed none of the rows. It came with [the fix that ends the default](access-default_outlives_its_policy.md).

**Cause.** While releases were mixed the sender ended the default for the coordinator's sake, but left it to the coordinator to note that and to undo it.

**Fix.** The sender then does all three: it adds the note to the drop, and restores the default in the undrop. Sender and coordinator share the code, and
write the note under one key. The key now holds the drop's deadline, so the loser of two racing drops cannot overwrite the winner's note. Keys are
never read.

Leaving the default alone under an older coordinator was the other way. It would hand the next policy of that name to the database's tokens again.

An older node's `DROP DATABASE`, which drops the policies first, [no longer ends the default](upgrade-old_node_drops_policies_unsaid.md), so an undrop
finds it.

**What remains.** If a new node takes the drop, and both the node that takes the undrop and the coordinator are older, neither reads the note. The
default is then `autogen`, as after their own `DROP RETENTION POLICY`.

**Tests.** The script, and `the_default_returns_after_an_older_node_dropped_a_family_one_by_one` in `crates/catalog/tests/catalog/families.rs`.
