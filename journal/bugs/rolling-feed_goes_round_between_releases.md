# The feed went round between releases

- **Found by** an independent tester of the fixes, before their release.
- **It showed** to a consumer that asked nodes of 0.8.0 and 0.8.1 in turn, within a large slot.
- **Cause.** Each began the slot again on the other's cursor.
- **Fix.** A cursor has the checksum only if an erasure has followed its slot, and otherwise the count. Such a slot is still begun again at each change of release.
- **Test.** `rolling/feed_goes_round_between_releases`.
