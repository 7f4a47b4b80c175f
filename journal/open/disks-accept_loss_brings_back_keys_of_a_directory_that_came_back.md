# `--accept-loss` brings back the keys of a directory that came back to its ring

Script: `tests/bugs/disks/bug_accept_loss_brings_back_keys_of_a_directory_that_came_back.py`. Found by an independent tester of [its sibling's fix](../bugs/disks-accept_loss_brings_back_keys_of_an_emptied_directory.md). It is open.

**Cause.** A receipt shows that the keys were moved and deleted. But their group holds those slices again, and `drop_outlived` spares them: a delete has no condition, and could take a client's new put.

**Left to try.** Nothing was built. Freeze the part, as a move does, while its old copies are read and dropped. They could still be read between the loss and that step, unless the group served nothing until it had been compared with the map.
