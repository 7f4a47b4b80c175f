# A promotion dropped the source of an `INSERT` that it had only in part

- **Found by** the tester of the standby, a model, before the release. 0.8.1 does not have it.
- **How it showed:** the copy itself filled the standby. The promoted site had 7,680 of 24,576 rows in the new table, and had dropped the old one.
- **Cause:** a move was known by a deed after the standby's cut, but an `INSERT` commits its deed before its rows. The cut had the deed, so the drop passed for a plain one.
- **Fix:** `INSERT … SELECT` commits the note `COPIED` after its rows, as [`INTO` does](standby-promotion_drops_source_of_select_into.md). A cut that lacks a row then lacks the note.
  A restore that is under way in the cut counts as a copy too, since the promotion calls it off. That was found by reading, and has no script.
- **Wrong guess:** counting the deeds of the last hour before the cut. That needs a clock, and no bound on a statement's time.
- **Cost:** a second commit for each such statement, with a standby only.
- **Test:** the script of this name. Its first form did not show the bug, since no cut fell into an `INSERT` on a quick store.
