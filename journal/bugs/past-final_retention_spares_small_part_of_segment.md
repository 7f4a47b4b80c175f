# A final retention spared a small part of a segment

Found by an independent tester of the past. `tests/bugs/past/bug_final_retention_spares_small_part_of_segment.py` shows it.

**How it showed.** A row just beyond a `retain --now` was still in the bucket minutes later.

**Cause.** An owner rewrote a segment for expired rows only once they were a quarter of it.

**Fix.** It also rewrites one that has any row of a final shortening. It looks again two minutes later, since no row is destroyed within a minute of expiring.
Destroying by the shortening's own bound was tried, and broke that rule.

**Cost.** One more rewrite of the segments that span the new bound.

**Tests.** The script, with and without `--control`.
