# A bucket that an older command had restored believed in its past

- **Found by** an independent tester of the operator's tools. It is a regression of [the fix for a lost marker](recovery-lost_empty_object_has_the_past_deleted.md).
- **It showed** as an undelete that succeeded without a row, and an empty copy.
- **Cause.** That fix assumed that every release's restore leaves `cluster/inherited`. One that cannot read the backup's catalog does not.
- **Fix.** The past has [two marks](recovery-lost_folder_of_the_past_goes_unnoticed.md). A first fix parted the entries by the store's date of `cluster/restored`, and missed a folder that is simply deleted.
- **Test.** `recovery/bucket_restored_by_older_command_believes_in_its_past`.
