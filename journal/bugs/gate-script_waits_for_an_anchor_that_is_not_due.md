# A script waited for an anchor that was not due

Found by the gate, where `rolling/way_back_gives_up_the_past_and_the_standby` failed with "waited 90 s for an anchor". The product was right.

**Cause.** An anchor needs a checkpoint at entry 4,096 or later, and 0.8.1 writes one every 128 entries. The script made about 4,220 entries and then stopped. In three of six runs
of its set-up the newest checkpoint stood at 4,092 to 4,095, and no further one was ever due.

**Fix.** The script goes on making entries while it waits, within the same 90 s. Nothing that it demands has changed.
