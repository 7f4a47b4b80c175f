# The loss of the whole past went unnoticed

- **Found by** an independent tester of the operator's tools. It is the third regression of [the fix for a lost marker](recovery-lost_empty_object_has_the_past_deleted.md).
- **It showed** as an undelete that succeeded without a row, and an empty copy, after `past/` had been deleted.
- **Cause.** That fix gave the past up only for entries that were made on another bucket. But a restore is only one way for a bucket to lack its past.
- **Fix.** The folder has two marks. If both are missing the past is given up, as 0.8.0 does for one, and if one is, it is put again. A promotion puts them itself. The search for the first entry of this bucket is deleted.
- **Test.** `recovery/lost_folder_of_the_past_goes_unnoticed`.
