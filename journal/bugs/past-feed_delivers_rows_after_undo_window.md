# The feed delivered deleted rows after their undo window

- **Found by** an independent tester of the past.
- **It showed** for as long as their reels lasted.
- **Cause.** It knew only of deletes that were final from the start.
- **Fix.** A delete in the log ahead of a cursor is final once it lies before the horizon or its window has ended, unless it was taken back.
- **Test.** `past/feed_delivers_rows_after_undo_window`.
