# A script could kill another test's process

Found by the gate, where a node of `the_backup_of_every_release_restores_whole` ended within seconds of its start, with no line in its log. The kernel had logged no kill for memory. Other scripts ran on the machine meanwhile.

**Cause, not confirmed for that run.** The machine had 32,768 process IDs and started 890 threads and processes a second, so each ID came round in 37 s. At its end a script sent SIGKILL to every process of its cluster that seemed
alive, by an ID that might be minutes old. A thread's ID will do for a signal too. Scripts have namespaces for the network only, so they can hit each other in the same way.

**Fix.** `Process` in `tests/bugs/cluster.py` knows a run by its ID and its start, and signals no other. The Rust harness now gives the exit status of a process that was not ready, which would have told a signal from an exit.

**Not built.** A namespace of process IDs for each script would be stricter. It makes the script process 1, which changes how orphans and signals behave for over a thousand of them.
