# Past the undo window, an old manifest undid an undelete

- **Found by** an independent tester, a model.
- **How it showed:** the rows were gone again, and `verify` passed.
- **Cause:** only the kept manifests gave such a copy away, and they expire.
- **Fix and cost:** [a landmark for each shard](../shard-landmarks.md). A backup now asks it of every manifest. Before, it passed over one that was the same as in the last backup, which an old copy may well be.
- **Tests:** the script of this name, and `bug_old_manifest_outlasts_a_roll.py` for an undelete by 0.8.1, after a raise and a lowering.
