# `--undo-space` left an undelete half done

- **Found by** an independent test of the stated limits.
- **It showed** with only some shards' rows back.
- **Cause.** A shortage moved the horizon with no regard for grafts.
- **Fix.** It stops at the oldest graft, unless the store is nearly full. The past may so pass its bound for as long as that takes.
- **Test.** `admitted/undo_space_leaves_undelete_half_done`.
