# The feed skipped rows after the final drop of a field

- **Found by** an independent tester of the past.
- **It showed** to a consumer whose cursor lay within a slot that was then scrubbed.
- **Cause.** The cursor checked the slot's count of rows, and the scrub changed only their order.
- **Fix.** After an erasure it has a checksum of the order. An earlier cursor that lies within such a slot repeats it once.
- **Test.** `past/feed_skips_rows_after_final_field_drop`.
