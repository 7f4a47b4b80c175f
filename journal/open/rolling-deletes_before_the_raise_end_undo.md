# Deletes from before the raise end the undo of all databases

Script: `tests/bugs/rolling/bug_deletes_before_the_raise_end_undo.py`. Found by an independent tester of the past.

After a clean-up of 20,790 series on 0.7.0 and one `delete --now` after the raise, an undelete in another database got 404. 0.8.0 does not have this.

Cause: `before_the_past` (crates/shard/src/past/scrub/unrecorded.rs) records as many final deletes as the janitor allows, so one more shortens the past.
