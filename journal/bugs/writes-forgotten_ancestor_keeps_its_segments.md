# Segments of a split shard were never deleted once a later split or merge forgot it

Found by the simulation's author, with a trial check that a cluster with two tiers empties its main bucket. It failed 8 of 600 seeds. In five, the
segments lay in the folder of a shard that no living one had among its ancestors. No manifest in use listed them, so no answer was wrong. But their space was never
freed, and rows in them that were later deleted or expired were never destroyed. It does not need two tiers.

**Cause.** A sweep looks only in the folders of a shard and its ancestors. The steward forgot an ancestor as soon as no parent's manifest listed its segments, whether
or not they had been deleted. A deletion that a crash had cut short, or a takeover's sweep that the split or merge itself ended, was then never made up for. That was likely, because a sweep
waited 30 s for each ancestor in turn: ten minutes after a split into twenty.

**Fix.** An owner reports an ancestor as needed until it has swept that folder, and again from when it unlists one of its segments until that is deleted. A sweep waits once for all ancestors.
The message is unchanged, so an earlier release's steward obeys it too.

The first try had only the report, and failed the placement test that bounds the ancestors at 24: shards that are reshaped every minute never came to their sweep. So a new owner also looks, after 30 s,
which ancestors' folders are empty already. That alone did not pass either. Tracing it showed the wait for each ancestor.

**Cost.** One more listing of each ancestor's folder that has segments, at each takeover. Ancestors are forgotten a split or merge later than before.

**Not mended.** Segments that earlier releases left in this way needed [a fix of their own](erasing-forgotten_shard_keeps_deleted_rows.md). The other three seeds left one segment of a flush that a crash cut short, in a shard that had
never flushed. That goes at the shard's next takeover, as designed.

**Test.** `an_ancestor_is_not_forgotten_before_its_segments_are_deleted` in `tools/sim/tests/sim/moves.rs`, which never ended before the fix. There is no script on real processes.
