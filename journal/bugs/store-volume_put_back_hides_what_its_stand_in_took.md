# A volume that was put back hid what its stand-in had taken

Script: `tests/bugs/store/bug_volume_put_back_hides_what_its_stand_in_took.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** Acknowledged puts were gone, with every process ready.

**Cause.** A replaced disk joined anew, and did not count as one that had forgotten anything.

**Fix.** That change was taken back.

**Cost.** [The bug that it ended](store-second_disk_that_is_put_back_exits.md) was open again until a third attempt.

**Tests.** The script.
