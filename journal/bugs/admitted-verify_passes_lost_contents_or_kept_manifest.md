# `verify` passed a lost table of contents or kept manifest

- **Found by** an independent tester, a model. The manual admitted it.
- **How it showed:** `verify` called the bucket sound, and a restore that was on offer failed.
- **Cause:** nothing records those keys, and the check read only what it listed.
- **Fix:** it looks for the holes by which a restore would fail. The tables of contents must cover every slot that was trimmed since the horizon. A manifest must have no row from
  after the version before it, and a witness must have its version. `repair --accept-loss` gives a hole up like a lost reel.
- **Considered:** gaps in the versions' counters. Claims, seals and repairs count too and keep no version, so that would call sound buckets damaged.
- **Limits:** the loss of a version goes unreported if the next one has the same rows, as after a merge. No restore needs it then.
- **Cost:** each manifest is read once more, and the catalog at the horizon is always put together. Not with `--quick`.
- **Tests:** the script, and `the_holes_are_those_that_a_walk_over_every_slot_finds`.

**A regression, before any release.** The look for holes called every freshly restored bucket damaged: a backup has no past, but its catalog names one. The cluster test
`restores_among_backups_and_repairs_lose_no_row_and_no_report_is_false` found it. Holes now count only in a bucket that has the marks of a past that has begun, as for the janitor.
