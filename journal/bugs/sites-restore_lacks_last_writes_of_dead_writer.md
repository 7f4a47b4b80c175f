# A restore lacked the last writes of a writer that died

- **Found by** the tester of sites.
- **It showed** as 3 of 20 rows missing, 8 s after their 204.
- **Cause.** Only a writer knows that a cut is due. The next one bore its own late date, so the search took the one before.
- **Fix.** The successor notes the store's date of the last slot, and a restore to a later time takes the slots up to its stamp. That costs a get and an entry for each
  failover. See [the design](../dating-cuts.md).
- **Test.** `sites/restore_lacks_last_writes_of_dead_writer`.
