# `--accept-loss` brought back the keys of a directory that came back to its ring

Script: `tests/bugs/disks/bug_accept_loss_brings_back_keys_of_a_directory_that_came_back.py`. Found by an independent tester of [its sibling's fix](disks-accept_loss_brings_back_keys_of_an_emptied_directory.md).

**How it showed.** Keys had moved off a ring and been deleted, and their directory had been placed on that ring anew. It went on from an old disk, and 26 of 80 were back.

**Cause.** A receipt showed that the keys were moved and deleted. But their group held those slices again, and `drop_outlived` spares them: a delete has no condition, and could take a client's new put.

**First attempt.** The root group's leader froze the part and deleted the keys. They went within two seconds, but the script read them before that.

**Fix.** After a loss, a group's leader reads the other groups' receipts and deletes such keys before it serves. The freeze stays for what it cannot see.

**Cost.** Each process that leads the group in the run that accepted the loss first reads every group's list of keys, and the group's keys wait for that. At level 3 a new root leader reads those lists too, for each group that has ever accepted a loss.
If the group with the receipt is away, or the group's leader has restarted or runs 0.8.0, the keys can be read until the root group's leader has found them.

**Tests.** The script, and `bug_older_ring_keeps_deleted_keys_of_a_directory_that_came_back.py` for the freeze.
