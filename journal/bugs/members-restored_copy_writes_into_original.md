# A node on a restored copy wrote into the original

Script: `tests/bugs/members/bug_restored_copy_writes_into_original.py`, which is also its test. Found by an independent test of
membership, before this round's fixes.

**How it showed.** One of the original's machines had been replaced since the backup. A node on the copy, with the original's peer
secret, joined its own bucket and sent its batches to the original's writer. They overwrote values there, and took the
verdicts of a real node's batches.

**Cause.** One member was silent and the copy's heartbeat stood still, so after 6 s the node took all members for dead, though
four answered it. With all suspected, nobody was asked whether the bucket is a copy.

**Fix.** Before it takes all for dead, the node asks the coordinator and the four newest members for their tail. An answer shows
that the member reads a bucket. If it has entries that ours lacks, the node exits with the remedy. If it has none, it still leaves no
heartbeat in our bucket, so the node goes on waiting. Members that are cut off from the store give no answer, so the last
survivor still takes over.

**Cost.** Up to 250 ms more for a cold start among silent members.

**What is left.** A copy's node that reaches none of those five cannot tell, and joins its own bucket.
