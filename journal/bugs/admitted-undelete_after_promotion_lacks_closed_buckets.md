# An undelete that was finished after a promotion lacked closed buckets' rows

- **Found by** the author of the standby's part in undeletes, a model, as a limit.
- **How it showed:** a rollup's sum was 1,695 for 1,780.
- **Cause:** buckets that have closed since the delete are computed from the reels since then, and a standby had none.
- **Fix:** if a rollup of the table has closed any since, the standby copies that database's reels too, and again whenever a stream is trimmed. The promoted site keeps them until the undelete has ended.
- **Cost:** more for the cuts to [wait for](admitted-promotion_leaves_slowly_copied_undelete_half_done.md). The standby replays its log to the delete, to learn the streams' floors.
- **Left, from reading:** a bucket that *another* delete had cut before it closed needs the past's manifests and extracts, which are not copied. The undelete then logs that it fell short.
- **Test:** the script of this name.
