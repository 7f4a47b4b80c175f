# The past filled the main bucket while the segment store was away

Found by an independent tester of the operator's tools. `tests/bugs/recovery/bug_past_fills_main_bucket_while_segment_store_is_away.py` shows it.

**How it showed.** Writes were refused long before `--segment-backlog`.

**Cause.** The coordinator took all reels and replaced segments to be in the segment store, and could not clean up without listing that.

**Fix.** It counts what the main bucket really has, and meanwhile cleans that alone.

**Cost.** With two tiers, two more listings for each database at each pass.

**Tests.** The script, with and without `--control`.
