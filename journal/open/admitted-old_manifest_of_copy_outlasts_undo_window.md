# Past the undo window, an old copy of a restored database's manifest shows erased rows

- **Found by** a reading of the limits that the manual admitted. 0.8.0 has it within the window too.
- **It shows** so: a restored database erases 40 of its 100 rows, and flushes no rows afterwards. Once the window has passed, the store puts back its manifest from before. All 100 rows show, and `verify` passes.
- **Cause.** The shared segment is still stored for its source, so the old manifest lacks nothing. The kept manifests that [gave it away](../bugs/admitted-old_manifest_of_copy_shows_erased_rows.md) have expired, and the
  catalog's note of a manifest moves only with a flush of rows.

The fix within the window was the one attempt that was built. These ways to make it last were worked out against the code, and not built:

| Way | What stands against it |
|---|---|
| Never let those two kept manifests expire | They list the shared segment, which would then keep the source's erased rows in the bucket for good |
| Note the manifest's counter in the catalog | A repair starts the counter anew and commits nothing, so the note would condemn its work and stop the shard for good |
| Flush nothing after the rewrite, and note that place | The stream may have had no slot since. And only its writer may note a place, since a backup's pin must hold that back |
| A lasting marker for each shared segment that a copy lets go | It would work. It is a new kind of object, which 0.8.0's repair and lowering would leave in place, so it needs a level |
