# `--accept-loss` brings back the keys of an emptied directory

Script: `tests/bugs/disks/bug_accept_loss_brings_back_keys_of_an_emptied_directory.py`. Found by an independent tester of the bundled store.

**Cause.** Receipts go with their directory. When another ring goes on from an old copy, the directory is placed anew for its deleted keys.

**Built, and taken back.** If the root group had lost nothing, a group dropped the keys of directories that had left the map. The script held. But a directory also leaves the map while its group runs on
empty folders, and the true disks then [had their keys deleted](../bugs/store-ring_that_is_put_back_has_its_keys_deleted.md).

**Left to try.** Keep a directory on the map while a holder has accepted a loss, so that leaving it does prove the deletes. Or keep receipts, which needs a store level.
