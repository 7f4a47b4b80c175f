# `--accept-loss` brought back the keys of an emptied directory

Script: `tests/bugs/disks/bug_accept_loss_brings_back_keys_of_an_emptied_directory.py`. Found by an independent tester of the bundled store.

**How it showed.** Keys moved off a ring and were deleted, and their directory left the map. That ring went on from an old copy, and the keys were back.

**Cause.** Receipts went with their directory, and only a slice's present holder was asked for them.

**Attempts that failed.** Taking every directory that had left the map for deleted [lost the keys of a ring that was put back](store-ring_that_is_put_back_has_its_keys_deleted.md). A receipt proves that a move carried the keys, which the map's silence does not.

**Fix.** A directory leaves the map by a step that drops no slice, since it is known to be empty, and so the receipts stay. Every release of level 3 applies that alike. A group that has gone back is compared with the receipts of all groups.

**Cost.** A group keeps about 34 bytes and the name for each move into a directory that has since gone, and nothing prunes them. Stray keys that no receipt covers are merged only once every group that has had keys is running.

**Tests.** The script, its sibling, and `store/bug_ring_that_is_put_back_has_its_keys_deleted.py`.
