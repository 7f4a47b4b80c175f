# Window over long texts does not spill

Found by an independent tester of 0.9.0.

**How it showed.** A window by device over a text field of 256 bytes gets 400 for memory, though the same rows are answered when they are not divided.

**Cause, as the tester read it.** `bytes_per_value` in crates/sql/src/general/parts/keys.rs takes every value to need `SORTED_BYTES`, which is 32, even a string. So `Piece::cut` in piece.rs makes few parts and says that they fit, and `runs::exploit` then uses the sort that cannot spill. The way back in `Terms::run` goes by the number of values, not by bytes, and only for sampled stripes.

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_window_over_long_texts_does_not_spill.py`.
