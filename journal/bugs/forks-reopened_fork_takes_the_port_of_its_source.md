# Reopened fork takes the port of its source

Found by an independent tester of 0.9.0.

**How it showed.** A fork that is opened again with `windlass up --dir trial` listens on its stopped source's port, and acknowledges the source's clients' writes.

**Cause.** `plan_fork` in src/up/mod.rs checks the ports only against a source that is named on this command line, and `--port` falls back to 8181. The fork's folder neither notes the source's ports nor keeps its own. With `--fork-of --store`, a second start knows only the store's port, as it has no seed.

**Fix.** `fork/lineage.json` has the source's addresses, which every start checks, and a fork's port defaults to the one that it had. An address counts if this machine can bind it, whatever its name.

**Cost.** A start looks up the name of each of the source's nodes that has one of the fork's ports.

**Test.** `tests/bugs/forks/bug_reopened_fork_takes_the_port_of_its_source.py`.
