# A copy that was begun during an undelete never got its rows

- **Found by** an independent tester of the past.
- **It showed** as a copy with one row of a million.
- **Cause.** The event came when the undelete began.
- **Fix.** It comes with the entry that ends the graft. That names only an ID, so the feed looks back for its beginning, which works for the entries of 0.8.0 too.
- **Test.** `past/copy_begun_during_undelete_never_gets_its_rows`.
