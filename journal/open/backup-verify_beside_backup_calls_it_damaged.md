# `verify --backup` calls a sound backup damaged if a scheduled `backup` into that place finishes meanwhile

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 has it too.
- **It shows** so: Under writes, `backup` and `verify --backup` each run again and again. In the control they take turns. A right answer is "sound", or a refusal that does not call the backup damaged.
- **Cause.** `Backup::open` in crates/backup/src/lib.rs reads the index once, and takes no lock. `Run::finish` in take.rs then replaces or removes the objects that it names.
