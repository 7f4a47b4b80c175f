# A very long period hid an earlier final retention

- **Found by** an independent tester of the fixes, before their release.
- **It showed** as erased rows in a restore, after 0.8.0 had set a period of 999 years.
- **Cause.** That erases nothing, so it got no record, which would have named the shortening before it.
- **Fix.** Every shortening gets one.
- **Test.** `rolling/very_long_period_hides_earlier_final_retention`.
