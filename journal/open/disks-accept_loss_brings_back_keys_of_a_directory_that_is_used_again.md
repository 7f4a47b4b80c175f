# `--accept-loss` brings back the keys of a directory that is used again

Script: `tests/bugs/disks/bug_accept_loss_brings_back_keys_of_a_directory_that_is_used_again.py`. Found by reading. The directory's new holder has no receipt, and is given the old copies.
[Its sibling](disks-accept_loss_brings_back_keys_of_an_emptied_directory.md) has the attempt.
