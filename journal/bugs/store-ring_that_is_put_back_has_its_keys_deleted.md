# A ring that was put back had its keys deleted

Script: `tests/bugs/store/bug_ring_that_is_put_back_has_its_keys_deleted.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** It had run on empty folders with `--accept-loss`. When its intact disks returned, the store deleted their keys.

**Cause.** A directory that had left the map was taken for one whose keys had been deleted.

**Fix.** That change is taken back.

**Cost.** [Deleted keys could come back](disks-accept_loss_brings_back_keys_of_an_emptied_directory.md) again, until receipts were kept.

**Tests.** The script.
