# A young cursor still ends after wrong clocks or lost objects

**Found by** the history checker, on 2d1074c9, after `admitted/young_cursor_is_too_old_after_lost_slot` had been fixed. It has no script yet.

```sh
windlass-check --nodes 5 --seed 462861076 --faults kill-writer,kill-all,pause-writer,lost-objects,all-clocks-wrong,lost-objects
```

**How it shows.** In the one run, after a `lost-objects`, the lagging consumers of all four databases got 410, "the cursor is too old". No row was skipped in silence, and P8 held.

**Cause.** Unknown. Only manifests were lost just then, and the earlier loss of slots gave no 410. The clocks had been mended 4 s before, so `all-clocks-wrong` is the likelier trigger.

**Attempts.** None yet. The fix for lost slots keeps a lost slot's place in its stream, and that caused four open bugs: the three `admitted/lost_flushed_slot_…` and
`admitted/new_writer_packs_erased_rows_over_scrubbed_reel`. Two of them keep erased rows in the store, which is worse than the 410 was. Record the gap in the past instead, and let the stream be trimmed.
