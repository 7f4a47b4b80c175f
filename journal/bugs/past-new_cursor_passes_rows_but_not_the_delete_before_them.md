# A new cursor passed rows but not the delete before them

- **Found by** an independent tester of the past.
- **It showed** as a copy that lost rewritten rows, when packets to a writer were lost.
- **Cause.** The cursor took its entry before it asked the writers, and its places afterwards.
- **Fix.** It reads the tail once more, and starts again if an event has come between. Taking the later entry would skip writes in flight.
- **Test.** `past/new_cursor_passes_rows_but_not_the_delete_before_them`.
