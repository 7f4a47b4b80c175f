# `--accept-loss` brought back the keys of a directory that was used again

Script: `tests/bugs/disks/bug_accept_loss_brings_back_keys_of_a_directory_that_is_used_again.py`. Found by reading.

**How it showed.** Deleted keys were merged into the directory's new holder.

**Cause.** That had no receipt.

**Fix.** That of [its sibling](disks-accept_loss_brings_back_keys_of_an_emptied_directory.md). A move also keeps the receipts that its target has from before, which no test shows.

**Cost.** One more read in each move.

**Tests.** The script.
