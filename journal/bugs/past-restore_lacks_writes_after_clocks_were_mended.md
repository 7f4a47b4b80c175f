# A restore lacked writes after the clocks were mended

- **Found by** the history checker, in the release check.
- **It showed** as the state from before a jump of 400 days.
- **Cause.** The bisection took all that followed a cut from the future for too late.
- **Fix.** The catalog records where dates fall, and the search begins with the newest run. See [the design](../dating-cuts.md).
- **Test.** `past/restore_lacks_writes_after_clocks_were_mended`, and `restores/dates.rs`.
