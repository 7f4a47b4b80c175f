# A delete of many devices could not be undone

- **Found by** an independent tester of the past.
- **It showed** as 400 for an undelete of 900 series.
- **Cause.** The graft lists its deletes, and was held to the 64 KiB of a value.
- **Fix.** It is bounded only by the limits on deletes. Replay never had that limit, so every release reads it.
- **Test.** `past/delete_of_many_devices_cannot_be_undone`.
