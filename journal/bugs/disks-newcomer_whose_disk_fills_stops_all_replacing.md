# A newcomer whose disk filled stopped all replacing

Script: `tests/bugs/disks/bug_newcomer_whose_disk_fills_stops_all_replacing.py`. Named as a sibling of [the newcomer that died](disks-newcomer_that_dies_stops_all_replacing.md), and then shown by this script.

**How it showed.** Another program filled a process's disk while a group was copied to it. No seat passed any more, and `stores retire` never ended.

**Cause.** A newcomer's seat was passed on only if it was dead or leaving.

**Fix.** One whose disk is full is treated as a dead one.

**Cost.** None.

**Tests.** The script.
