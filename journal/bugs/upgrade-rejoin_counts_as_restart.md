# A node that joined again counted as restarted

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_rejoin_counts_as_restart.py` shows it.

**How it showed.** A node hung until it was evicted, and its order to restart was lost. The roll passed with that node on the old release.

**Cause.** Any new incarnation was taken for a restart.

**Fix.** The node's process must have another start too. See [how a process is known](upgrade-early_crash_passes.md).

**Cost.** A process of 0.3.0 does not give its start, so only `--to` notices it.

**Tests.** The script, with and without `--control`.
