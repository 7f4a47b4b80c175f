# A site that has renamed a field in some hundred tables while it was cut off can neither save its stranded rows nor rejoin

- **Found by** an independent tester of backups and sites. 0.8.0 does not have it.
- **It shows** so: The cut-off primary renames one field in each of 700 tables, and takes 12 MB. The standby is promoted.
- **Cause.** `Renames::cursor` in crates/standby/src/stranded/renames.rs adds every rename since the fork to the cursor, which the command sends in a URL.
