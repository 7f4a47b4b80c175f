# A repair after a lowering listed newer segments

- **Found by** an independent test of the way back.
- **It showed** as segments of format 3 that 0.7.0 served at level 67, after a manifest was lost before the rewritten segments had been swept.
- **Cause.** A rebuilt manifest listed every segment in the lineage's folders and in the backup, whatever level it needed.
- **Fix.** A repair rewrites each such segment, with its rank and stamp, before it puts a manifest. It takes no ancestor's manifest from before the lowering.
  Leaving them out would be cheaper, but they may be the only copy. It costs one merge of those segments, on one core.
- **Test.** `upgrade/repair_after_lowering_lists_newer_segments`.
