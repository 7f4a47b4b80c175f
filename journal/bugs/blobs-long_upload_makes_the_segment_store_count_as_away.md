# Long upload makes the segment store count as away

Found by an independent tester of 0.9.0.

**How it showed.** While a node uploads one segment for over ten seconds, it takes its healthy segment store to be away, and queries that need that get 503.

**Cause, as the tester read it.** `Bucket::retry` (crates/blob/src/bucket.rs) counts silence from the start of a request until any request has ended, though its bytes are moving. `Segments::read` (tiers/mod.rs) then refuses every read after `NO_READS_AFTER` without trying. The only probe, `catch_up`, is in the task that is busy with the upload (crates/shard/src/tiers.rs, `pass`).

**Fix.** A node that has heard nothing from the segment store for a second asks it for its mark, so a long transfer no longer looks like silence.

**A part was taken back.** Reads sent that probe too before they gave up. So in a true outage one waited 2 s where it had failed at once, which `in_an_outage_only_the_first_reads_wait_and_deletes_are_made_up_for` noticed in the gate.

**Cost.** One small get a second or so during a long transfer, and one in 10 s during an outage.

**Test.** `tests/bugs/blobs/bug_long_upload_makes_the_segment_store_count_as_away.py`.
