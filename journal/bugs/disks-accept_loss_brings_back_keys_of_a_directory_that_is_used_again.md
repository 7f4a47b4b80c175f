# `--accept-loss` brought back the keys of a directory that was used again

Script: `tests/bugs/disks/bug_accept_loss_brings_back_keys_of_a_directory_that_is_used_again.py`. Found by a reading of the fix for its sibling.

**How it showed.** Deleted keys were merged into a directory that had left the map and been placed anew.

**Cause.** Its new holder had no receipt.

**Fix.** As for [a directory that stays empty](disks-accept_loss_brings_back_keys_of_an_emptied_directory.md).

**Cost.** None further.

**Tests.** The script.
