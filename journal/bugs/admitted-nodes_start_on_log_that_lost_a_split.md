# Nodes started on a log that had lost a split

Found by an independent tester of what the documents admitted. `tests/bugs/admitted/bug_nodes_start_on_log_that_lost_a_split.py` shows it.

**How it showed.** They acknowledged writes, the database could never be read again, and `repair` called the bucket sound.

**Cause.** A start did not heed the manifests where no repair could have lifted its refusal.

**Fix.** The sealed manifest of a living shard shows a lost entry, to a start and to `verify`. A backup or [the repair](admitted-lost_split_cannot_be_given_up.md) lifts that.

**Tests.** The script, with and without `--control`.
