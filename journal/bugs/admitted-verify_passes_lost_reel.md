# verify passed a lost reel

Found by a reading of the limits that the journal admitted. `tests/bugs/admitted/bug_verify_passes_lost_reel.py` shows it.

**How it showed.** `verify` and `repair` called the bucket sound without a reel, and with a damaged reel, table of contents or kept manifest.

**Cause.** Of the past, only segments were checked.

**Fix.** `crates/shard/src/audit/copies/reels.rs` reads them. No backup has them, so `--accept-loss` only lists them in a landmark. Deleting a table of contents
would have cost other databases their past.

**Cost.** Without `--quick`, both commands read all reels of the undo window. A kept manifest or a table of contents that is missing is still found only by what needs it.

**Tests.** The script, with and without `--control`.
