# Window over long texts does not spill

Found by an independent tester of 0.9.0.

**How it showed.** A window by device over a text field of 256 bytes gets 400 for memory, though the same rows are answered when they are not divided.

**Cause.** Each value was taken to need 32 bytes, and a part started again in the form that spills only if a sample had misjudged its rows.

**Fix.** Every part that counts on fitting is watched, and a text counts as the numbers that take its room.

**Cost.** Such a part reads its first rows twice.

**Test.** `tests/bugs/divided/bug_window_over_long_texts_does_not_spill.py`.
