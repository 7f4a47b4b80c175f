# The first cursor ends on the way back

Found by a reader of the changed tests. `rolling/rows_without_reels_are_missed_by_a_later_reader` had failed with 410, and was then made to take a fresh cursor twice:
after the restart with an undo window, and before going back. Neither change was allowed.

**How it showed.** With one cursor throughout, the feed answers 410 after the lowering.

**Cause.** Probably that of `second/longer_undo_window_ends_young_cursor`.

**Fix.** That of [its cause](second-longer_undo_window_ends_young_cursor.md).

**Cost.** None.

**Test.** That script has its first form again, with one cursor throughout.
