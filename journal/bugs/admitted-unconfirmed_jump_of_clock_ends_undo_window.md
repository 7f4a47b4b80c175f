# An unconfirmed jump of the clock ended an undo window

- **Found by** an independent test of the stated limits.
- **It showed** as a table destroyed before the time that was offered.
- **Cause.** Drops and the horizon went by a time that follows a jump once it has stood.
- **Fix.** They go by that time less unconfirmed jumps, as expiry does. After a long stop with a reboot, space is so freed later, until the clock is confirmed.
- **Test.** `admitted/unconfirmed_jump_of_clock_ends_undo_window`.
