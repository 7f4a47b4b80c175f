# A rehearsal whose terminal was lost left its forks' folders

- **Found by:** the rehearsal's tester, against a running 0.8.1.
- **Symptom:** after SIGHUP, as when an SSH session drops, the forks' processes ended but their folder stayed under `TMPDIR`, with the source's store keys and unflushed rows.
- **Cause:** only SIGINT and SIGTERM led to the cleanup.
- **Fix:** SIGHUP does too, unless it was ignored at the start, as under `nohup`. It costs nothing.
- **Test:** `a_lost_terminal_leaves_no_fork_behind`, in `tests/cluster/rehearsals.rs`.
