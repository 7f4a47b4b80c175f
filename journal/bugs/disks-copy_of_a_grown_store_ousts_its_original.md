# A copy of a grown store ousted its original

Script: `tests/bugs/disks/bug_copy_of_a_grown_store_ousts_its_original.py`. Found by an independent tester of the bundled store.

**How it showed.** The original's processes exited as replaced.

**Cause.** A process that had moved kept the stored addresses of the rings that its `--peers` did not name.

**Fix.** If all that it names have moved, it forgets them, and learns them from the processes that it does name.

**Cost.** A whole ring that moves must name the other rings. The log and `/ready` say so.

**Tests.** The script, and `a_process_that_moves_learns_the_rings_that_it_does_not_name`.
