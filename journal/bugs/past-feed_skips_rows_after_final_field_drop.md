# The feed skipped rows after the final drop of a field

- **Found by** an independent tester of the past.
- **It showed** to a consumer whose cursor lay within a slot that was then scrubbed.
- **Cause.** The cursor checked the slot's count of rows, and the scrub changed only their order.
- **Fix.** It has a checksum of the order. A cursor of 0.8.0 that lies within a slot repeats that slot once.
- **Test.** `past/feed_skips_rows_after_final_field_drop`.
