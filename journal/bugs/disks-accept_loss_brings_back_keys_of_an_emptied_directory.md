# `--accept-loss` brought back the keys of an emptied directory

Script: `tests/bugs/disks/bug_accept_loss_brings_back_keys_of_an_emptied_directory.py`. Found by an independent tester of the bundled store.

**How it showed.** Keys that had been deleted on intact disks were back after another ring had gone on from an old copy.

**Cause.** Receipts go with their directory. The directory was then placed anew for the old copies.

**Fix.** A map that has lost nothing is proof enough: the old copies go if their directory has left it, or their holder has never accepted a loss. An object's edition tells whether the map can have lost it, so a loss in the root group still keeps every key. Keeping the receipts instead would change what a logged step does.

**Cost.** One more reading of a group that has accepted a loss. Objects from below store level 3 have no edition, and are merged as before.

**Tests.** The script, and `bug_accept_loss_brings_back_keys_of_a_directory_that_is_used_again.py`.
