# `rejoin` drops a live field's stranded points unsaid, if both sites have dropped another field and given this one its name

- **Found by** an independent tester of backups and sites. 0.8.0 has it too.
- **It shows** so: The cut-off primary drops `oil`, renames `temp` to `oil`, and saves `oil=80`. The standby is promoted, and the operator repeats both changes. After `rejoin` the field has its earlier point and lacks that one, with nothing unplaced.
- **Cause.** `Pending::drop_field` in crates/standby/src/stranded/pending.rs goes by the name alone, though the point's note says that it has that name from a rename which the primary has yet to repeat.
