# The loss of an empty object had the past deleted

- **Found by** an independent tester of recovery.
- **It showed** once a coordinator started without `past/catalog/begun`.
- **Cause.** Its absence was taken for a bucket that was made from a backup.
- **Fix.** Only entries by nodes that `cluster/inherited` places on another bucket are given up. That caused three bugs, and [two marks](recovery-lost_folder_of_the_past_goes_unnoticed.md) have replaced it.
- **Test.** `recovery/lost_empty_object_has_the_past_deleted`, and `restores/offers.rs`.
