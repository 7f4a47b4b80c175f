# A restored bucket believed in the past of a forgotten node

- **Found by** an independent tester of the operator's tools. It is a regression of [the fix for a lost marker](recovery-lost_empty_object_has_the_past_deleted.md).
- **It showed** as an undelete that succeeded without a row, and an empty copy.
- **Cause.** A restore noted the highest incarnation on the roster, which a forgotten node has left. Its entries passed for made on the new bucket.
- **Fix.** The past goes by [two marks](recovery-lost_folder_of_the_past_goes_unnoticed.md), and by no incarnation.
- **Test.** `recovery/restored_bucket_believes_in_past_of_forgotten_node`.
