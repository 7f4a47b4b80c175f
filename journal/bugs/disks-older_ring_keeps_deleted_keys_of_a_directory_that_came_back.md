# A ring of 0.8.0 kept the deleted keys of a directory that came back

Script: `tests/bugs/disks/bug_older_ring_keeps_deleted_keys_of_a_directory_that_came_back.py`. Written by the author of [its sibling's fix](disks-accept_loss_brings_back_keys_of_a_directory_that_came_back.md), which has the cause and the cost.

**How it showed.** 40 of 80 deleted keys were back for good after a ring had accepted its loss under 0.8.0.

**Fix.** The root group's leader freezes the part, and deletes the objects that are older than the receipt.

**Tests.** The script.
