# Lost slots passed for the end of their stream

Found by an independent tester of what the documents admitted. `tests/bugs/admitted/bug_lost_slots_pass_for_the_end_of_their_stream.py` shows it.

**How it showed.** Queries answered 200 without acknowledged rows, and `verify` found nothing.

**Cause.** Only a later slot, a flush or a surviving node said that a slot had settled.

**Fix.** The writer keeps a [landmark](../landmarks.md). No seal goes before it, and `verify` demands the slots up to it.

**Cost.** Up to a put every 0.75 s for each stream. A slot that is lost after a crash within that time is still unnoticed.

**Tests.** The script, with and without `--control`. `the_loss_of_any_number_of_a_streams_last_slots_is_noticed_and_can_be_given_up` in `crates/shard/tests/shard/streams.rs`.
