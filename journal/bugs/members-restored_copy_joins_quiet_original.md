# A node on a restored copy joined its quiet original

- **Found by** a reading of the limits that the journal admitted. 0.8.0 has it too.
- **How it showed:** the original had committed nothing since the backup. The copy's node, with the same peer secret, was its member until it exited.
- **Cause:** a copy was known only by an entry that it lacked.
- **Fix:** a restore notes the last run that the bucket inherits. While all members are that old, a node waits if one of them runs and leaves no heartbeat in this bucket.
- **Limits:** a node that reaches none of the coordinator and the four newest members cannot tell them from dead ones, and joins its own bucket. A restore by 0.6.0 leaves no such note.
- **Cost:** one get at each start beside other members.
- **Test:** `tests/bugs/members/bug_restored_copy_joins_quiet_original.py`.
