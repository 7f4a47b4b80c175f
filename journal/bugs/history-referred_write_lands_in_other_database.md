# A referred write landed in another database

Script: `tests/bugs/history/bug_referred_write_lands_in_other_database.py`, which is also its test. Found by an independent test of
the core under load, before this round's fixes.

**How it showed.** On nine nodes, `plant` was dropped and brought back as `archive`. A node that had not heard gave 204 to a write
for `plant`, which overwrote a value in `archive`.

**Cause.** A referred text names its database by the ID in the receiver's catalog. The writer parsed it under that ID's present name,
and stamped the rows with its own newer catalog. So the check at the cut, for a drop since the stamp, had nothing to find.

**Fix.** The writer gives the text back if the database has been dropped or brought back since the receiver's catalog. The receiver
then resolves the name itself, and that path was sound: its batch keeps the receiver's stamp. A drop after the writer's own stamp
is still caught at the cut. Tables and fields are named in the text, so they mean what they mean at the writer.

**Cost.** None, and no format changes. It holds where the stream's writer runs this release.
