# `verify` passed a lost segment of the past that had no marker

- **Found by** the author of an earlier fix, a model, by reading.
- **How it showed:** the owner was killed between a rewrite and its marker, and the replaced segment was lost. `verify` and `repair --backup` called the bucket sound, and a restored database could not be read.
- **Cause:** the check went by the markers, and a successor marks only what it finds stored.
- **Fix:** the full check also looks for the segments that the kept manifests list. Those go on listing what a repair has given up, so it notes these in the landmark `segments-given-up`.
- **Limits:** `--quick` reads no kept manifests. A segment that a repair by 0.8.0 has given up within the undo window is named once more.
- **Cost:** `verify` reads each kept manifest twice, and lists each database's segments.
- **Test:** `tests/bugs/admitted/bug_verify_passes_lost_segment_without_marker.py`.
