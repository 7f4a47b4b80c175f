# `verify` passed a leftover of a crash that was lost or damaged

- **Found by** a model's reading of an earlier fix.
- **How it showed:** an owner died between a rewrite and the marker of the old segment. `verify --quick` passed the loss of that segment, and `verify` its damage.
- **Cause:** only the kept manifests name such a segment. `--quick` did not read them, and the full check asked only whether it was there.
- **Fix:** whatever a kept manifest lists is checked like a marked segment.
- **Cost:** `--quick` reads the kept manifests, about one for each flush of the undo window.
- **Test:** `tests/bugs/admitted/bug_verify_passes_leftover_of_a_crash.py`.

The same reading expected a loss inside a volume to pass. Two tries on 0.8.1 did not show that. A volume of 48 segments was older than the past, and its rows were deleted, or expired,
while the store held up the markers. Each time `verify` named the lost segment. An owner opens a volume before it changes what that lists, so each such segment is in some manifest
by itself before it is replaced. That holds for the heirs of a split too, by reading. So the volumes of kept manifests are still not opened.
