# A volume that crashed as it returned was refused

Script: `tests/bugs/store/bug_volume_that_crashes_as_it_returns_is_refused.py`. Found by the author of [the return](store-second_disk_that_is_put_back_exits.md), before its release.

**How it showed.** A store's processes changed folders 99 times amid kills. All 31,071 operations were linearizable, but a disk exited as replaced four times.

**Cause.** It marks itself as forgetful before it joins, and a forgetful disk was refused.

**Fix.** Only one whose files may hold more than its log tells is refused.

**Cost.** None.

**Tests.** The script.
