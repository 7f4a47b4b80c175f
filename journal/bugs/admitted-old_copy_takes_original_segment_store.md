# A copy by 0.5.0 took the original's segment store

Found by a reading of the limits that the journal admitted. `tests/bugs/admitted/bug_old_copy_takes_original_segment_store.py` shows it.

**Cause.** Such a copy has no note of its segment store, and `repair` then took any mark of the cluster.

**Fix.** A node that joins writes the note if it is missing. Without one, the repair says that it cannot tell, and needs `--accept-loss`.

**Cost.** One get for each join with two tiers.

**Tests.** The script, with and without `--control`. It deletes the note, in place of a restore by 0.5.0, and does not test the writing of it.
