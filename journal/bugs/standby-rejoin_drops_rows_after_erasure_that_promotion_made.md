# `rejoin` left out the rows that followed an erasure which the promotion had made

- **Found by** the tester of the standby, a model, before the release. 0.8.1 merges them.
- **How it showed:** rows were erased for good and written again while the standby was full. After the promotion and a `rejoin` without any warning, both sites lacked the new rows. Only the file of all stranded rows had them.
- **Cause:** the merge took the erasures in the promotion's entry for the new primary's own, which outrank stranded rows. It passed over only those that `rejoin` itself had repeated.
- **Fix:** it passes over the promotion's entry too. The rows from before those erasures are not handed over, since the old site's feed hides them.
- **Cost:** none.
- **Test:** the script of this name.
