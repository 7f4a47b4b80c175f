# Check of the changed tests in 0.9.1

Each change to an existing test was read by somebody who did not write it. The verdicts are model-labelled, and from reading.

| Test | Change | Verdict |
|---|---|---|
| `backup/no_way_back_after_raise` | One node of 0.8.1 mends the checkpoint before the others start | As strict. `levels/nodes_wait_for_each_other_to_mend_the_checkpoint` starts all at once, on this build |
| `rolling/way_back_gives_up_the_past_and_the_standby` | Makes entries until the anchor is there | As strict |
| `tools/check`, the upgrade stories | Gated features must be refused clearly again. They also run from 0.9.0 | Stricter. From 0.9.0, any refusal of the deep lowering that names 0.8.1 passes, if the level stays |
| `test_historian.py` | A device whose series overlap is read through `DISTINCT` | **Looser:** no group of two series was asked of a table or rollup. Mended with a device that changes once, and with the old spelling. The mend is unchecked |
| `test_frames.py` | The driver's own refusal passed for every case | **Looser:** the server's guard of integer fields was no longer reached. Mended with psycopg's binary `COPY`. The mend is unchecked |
| `sql/pushed.rs`, `sql/historian.rs` | Overlapping series are refused | As strict, given that decision. Any `Invalid` counts as the refusal |
| `test_mqtt.py` | The oversized message is one line | As strict |
| `admitted/previous_repair_brings_back_rows_of_a_tag` | 0.8.1 may refuse with `malformed bytes`, if this release then repairs | As strict about the leak. It no longer demands that 0.8.1's repair succeeds |
| `second/going_back_after_promotion_shows_rows_of_a_tag` | The lowering must end, and the delete is repeated first | Stricter about the lowering, but **weaker on its own cause:** it would pass without `mark_any_value` in `hide_rows`. A case from level 109 did not end, and is not in the tree |
| `second/promotion_destroys_rows_that_a_client_had_moved` | One more `undelete` | As strict |
| `catalog/withdrawals.rs` | Compares the time from which rows show | A little weaker by itself. The model in `reprieves.rs` covers that |
| `senders.rs`, the access log's passwords, `limits` | Waits for a resumed node; exactly 5,000 series; a model in place of an example | As strict, or stricter |
| `blobs/late_answer_sets_the_stores_clock_back`, `forks/peer_seals_over_lost_last_slot_before_its_writer_is_back`, two of `manual/` | A failed restore, or words on a page, no longer pass | Stricter |
| `postgres/test_connections.py` | A token may have 64 KiB, and not 10,000 bytes | Unchecked |
