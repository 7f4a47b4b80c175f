# `verify --backup` calls a sound backup damaged if a scheduled `backup` into that place finishes meanwhile

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 has it too.
- **It shows** so: Under writes, `backup` and `verify --backup` each run again and again. In the control they take turns. A right answer is "sound", or a refusal that does not call the backup damaged.
- **Cause.** `Backup::open` in crates/backup/src/lib.rs reads the index once, and takes no lock. `Run::finish` in take.rs then replaces or removes the objects that it names.
- **Fix.** Before `verify`, `repair` or a restore takes an object for lost, it reads the index again. If that is another, it says so and fails.
- **Considered.** A shared lock. A long check would then fail the scheduled backups, and a bucket has none.
- **Cost.** None while nothing is missing.
- **Test.** `tests/bugs/backup/bug_verify_beside_backup_calls_it_damaged.py`.
