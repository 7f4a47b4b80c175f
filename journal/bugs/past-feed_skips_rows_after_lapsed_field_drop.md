# The feed skipped rows after a field's drop had lapsed

Found by an independent tester of the core. `tests/bugs/past/bug_feed_skips_rows_after_lapsed_field_drop.py` shows it.

**How it showed.** A consumer that had stopped within a slot missed some of its rows. 0.8.0 has it too.

**Cause.** A scrub for an earlier erasure also took the field out of later slots, and packing changed their order. A cursor knows those only by their count.

**Fix.** The scrub leaves such a slot alone unless its count changes. It goes with its reel.

**Tests.** The script.
