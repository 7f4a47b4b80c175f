# Retiring in a cordoned zone never ended

Script: `tests/bugs/disks/bug_retire_in_a_cordoned_zone_never_ends.py`. Found by an independent tester of the bundled store.

**How it showed.** `stores retire` neither ended nor was refused.

**Cause.** One flag said that a process was stopping, resting, slow or hung, and all four were taken to mean that it could hold no data.

**Fix.** A process that has drained for longer than a stop can take is given seats. It still does not lead.

**Cost.** In the first 15 s of a cordon, its zone takes no seat.

**Tests.** The script.
