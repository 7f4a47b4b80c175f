# A segment store that was replaced was still used

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_replaced_segment_store_is_still_used.py` shows it.

**How it showed.** The old bucket came back before the nodes were restarted, and they moved segments into it.

**Cause.** The new bucket got the old mark, so both were valid and running nodes were never told.

**Fix.** A new mark has a new ID, which goes in the pairing. After each put in the segment store a node reads the pairing, and counts the put only if
its bucket is still the chosen one. Otherwise the segment stays in the main bucket.

**Cost.** One get from the main bucket for each segment. Nodes of 0.5.0 do not look.

**Tests.** The script, with and without `--control`.
