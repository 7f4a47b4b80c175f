# A distant duplicate overwrote a row before its load failed

Script: `tests/bugs/clients/bug_distant_duplicate_overwrites_before_load_fails.py`. Found by the author of loads, by reading.

**How it showed.** Of 1.2 million shuffled rows, the 900,000th had the first one's time. The load got 400 after it had saved 1,185,352, and the first value was gone.

**Cause.** The files of earlier rows were merged only at each doubling, and frames were sent meanwhile.

**Fix.** From the first row in doubt, frames wait in a file until the next merge has cleared them. A merge is due once as many bytes wait as it has to read, so the work stays linear.

**Cost.** An unsorted load writes its frames to the node's disk once, and needs at most about twice the room that it did. A sorted one of up to 200,000 series pays nothing.

**Not chosen.** A merge before each frame is quadratic. A filter of 32 MiB in front of it, by its formula, has a false hit in every frame from 10 million rows on.
