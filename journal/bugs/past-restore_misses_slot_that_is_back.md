# A restore failed for a slot that had been put back

Found by the release check's simulation, with seed 94374797210 on 4e38845c. No release had it.

**How it showed.** A trimmed slot that had been lost was put back. A restore 4.6 s later still named it as missing.

**Cause.** Only the stream's writer filled [its gap](admitted-young_cursor_is_too_old_after_lost_slot.md), in rounds up to 7.5 s apart, and not at all once the stream was closed.

**Fix.** A restore or an undelete that meets a gap looks for the slot, and fills the gap itself. Letting the simulation wait for a round was rejected, since the manual says that one can be sent again once the object is back.

**Cost.** Two gets before such a failure.

**Tests.** `a_restore_has_the_rows_of_a_trimmed_slot_as_soon_as_that_is_back`.
