# `rejoin` puts stranded points into a new field if the old site had made a rename and taken it back, and the primary has made that rename

- **Found by** an independent tester of backups and sites. 0.8.0 does not have it.
- **It shows** so: The cut-off primary renames `temp` to `oil` and back, and saves `temp=80`. The standby is promoted, and renames `temp` to `oil`. After `rejoin`, `oil` lacks the point, and a new field `temp` has it.
- **Cause.** `Row::rename` in crates/standby/src/stranded/pending.rs spares a point called `from` if any of its noted renames is the same. It takes that for a new field under the freed name, though a later rename has given the name back to the first.
