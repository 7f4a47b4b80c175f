# Nodes started on a log that had lost a stream's opening

Found by an independent tester of what the documents admitted. `tests/bugs/admitted/bug_lost_opening_of_stream_loses_later_writes.py` shows it.

**How it showed.** The stream's ID was given out again, and the owners passed over its new slots.

**Cause.** A start did not heed the manifests where no repair could have lifted its refusal.

**Fix.** It always heeds them, also a place in any stream that is not on the shard's route. [The repair](admitted-lost_split_cannot_be_given_up.md) lifts that.

**Tests.** The script, with and without `--control`.
