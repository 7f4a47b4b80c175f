# Volumes that were put back after a roll undid puts

Script: `tests/bugs/store/bug_volumes_put_back_after_a_roll_undo_puts.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** All three processes were rolled onto a wrong `--dir`, and their disks were then put back. They got ready without the puts in between.

**Cause.** A replaced disk joined anew if another replica had its history, and three such disks proved that for each other.

**Fix.** That change was taken back.

**Cost.** [The bug that it ended](store-second_disk_that_is_put_back_exits.md) was open again until a third attempt.

**Tests.** The script.
